package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/quorum"
)

const nameHelp = `Give another's identity a name on this machine, which every command then takes and
shows. With only a name, print its identity. With neither, list all such names.

A name is never changed unless it is removed first, and nobody else can claim one.
--import reads a name and an identity from each line, as the list has them, or as
in a CSV file, which may have a header and further columns. A name has up to 32
letters from a to z, digits, and any of "_.-". If any line is wrong, no name is added.`

// partners is a directory with a file for each name of another's identity, which holds that as text. Its own name
// starts with a dot, as that of no identity does.
type partners string

func (h *home) partners() partners { return partners(filepath.Join(h.dir, ".names")) }

func (p partners) path(name string) string { return filepath.Join(string(p), name) }

// get fails with fs.ErrNotExist for a name that is free.
func (p partners) get(name string) (client.Identity, error) {
	text, err := textfile.Read(p.path(name))
	if err != nil {
		return client.Identity{}, err
	}
	id, err := client.ParseIdentity(string(text))
	if err != nil {
		err = fmt.Errorf("%s is damaged: %w", p.path(name), err)
		err = fail(exitFailure, err, "remove it with `lanternet name --remove %s`, and add it again", name)
	}
	return id, err
}

// all leaves out the names that cannot be read, whose identities are then shown in full.
func (p partners) all() map[string]client.Identity {
	entries, _ := os.ReadDir(string(p)) // with no directory there are none
	named := map[string]client.Identity{}
	for _, entry := range entries {
		if id, err := p.get(entry.Name()); err == nil && validName(entry.Name()) {
			named[entry.Name()] = id
		}
	}
	return named
}

// ownUnlessPartners returns one of the user's own identities, unless a partner has its name too.
func (h *home) ownUnlessPartners(name string, secret *quorum.Secret) (client.Identity, error) {
	own, err := h.identityOf(name, secret)
	if other, missing := h.partners().get(name); err == nil && missing == nil && other != own {
		err = fail(exitUsage, fmt.Errorf("%s is the name of your own identity %v, and of the partner %v", name, own, other),
			"rename the directory %s, or run `%s`", filepath.Dir(h.keyFile(name)), h.commandLine("name", "--remove", name))
	}
	return own, err
}

// freeOfPartners returns a name for one of the user's own identities, with a number if a partner has it.
func (h *home) freeOfPartners(wanted string) string {
	name := wanted
	for i := 2; exists(h.partners().path(name)); i++ {
		name = fmt.Sprint(wanted, i)
	}
	return name
}

// nameBook has one name for each identity that has any, by address.
type nameBook map[address.Address]string

// nameBook prefers the name of one of the user's own identities, and then the first in the alphabet.
func (h *home) nameBook() nameBook {
	book := nameBook{}
	for _, named := range []map[string]client.Identity{h.identities(), h.partners().all()} {
		for _, name := range slices.Sorted(maps.Keys(named)) {
			at := named[name].Address()
			book[at] = cmp.Or(book[at], name)
		}
	}
	return book
}

// of returns an identity's name, or else the identity.
func (b nameBook) of(id client.Identity) string { return cmp.Or(b[id.Address()], id.String()) }

// spell returns an identity after its name, if it has one.
func (b nameBook) spell(id client.Identity) string {
	return strings.TrimSpace(b[id.Address()] + " " + id.String())
}

type partner struct {
	Name     string          `json:"name"`
	Identity client.Identity `json:"identity"`
}

type nameRun struct {
	*home
	remove []string
	list   string
}

func nameCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "name [NAME [IDENTITY]]", Short: "Give a partner's identity a name on this machine", Long: nameHelp,
		Args: cobra.MaximumNArgs(2), Example: "  lanternet name acme lnt1...\n  lanternet name --import partners.csv",
	}
	n := &nameRun{home: a.newHome(cmd)}
	listFlag(cmd.Flags(), &n.remove, "remove", "forget these `names`")
	cmd.Flags().StringVar(&n.list, "import", "", "add the names in this `file`")
	refuseRepeats(cmd.Flags(), "import")
	cmd.MarkFlagsMutuallyExclusive("remove", "import")
	cmd.ValidArgsFunction = n.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		removes, imports := cmd.Flags().Changed("remove"), cmd.Flags().Changed("import")
		switch {
		case (removes || imports) && len(args) > 0:
			return fail(exitUsage, errors.New("--remove and --import take no further arguments"), "")
		case removes:
			return n.forget()
		case imports:
			return n.importList()
		case len(args) == 0:
			return n.showAll()
		}
		id, err := n.resolve(args[len(args)-1])
		if err == nil && len(args) == 2 {
			err = n.add(partner{args[0], id})
		}
		if err != nil {
			return err
		}
		return n.print(partner{args[0], id}, func(w io.Writer) { fmt.Fprintln(w, id) })
	}
	return cmd
}

func (n *nameRun) showAll() error {
	named := n.partners().all()
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if err := n.print(partner{name, named[name]}, func(w io.Writer) { fmt.Fprintln(w, name, named[name]) }); err != nil {
			return err
		}
	}
	return nil
}

// check refuses a name that is malformed, or that another identity has.
func (n *nameRun) check(p partner) error {
	if !validName(p.Name) {
		return badName(p.Name)
	}
	if _, err := os.Lstat(n.keyFile(p.Name)); err == nil || p.Name == ownName {
		return fail(exitUsage, fmt.Errorf("%s is the name of one of your own identities", p.Name), "choose another")
	}
	switch had, err := n.partners().get(p.Name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && had != p.Identity:
		return fail(exitUsage, fmt.Errorf("%s is already the name of %v", p.Name, had),
			"if that is to change, first run `%s`", n.commandLine("name", "--remove", p.Name))
	default:
		return err
	}
}

func (n *nameRun) add(added ...partner) error {
	for _, p := range added {
		if err := n.check(p); err != nil {
			return err
		}
	}
	for _, p := range added {
		err := node.WriteNew(n.partners().path(p.Name), fmt.Appendln(nil, p.Identity))
		if errors.Is(err, fs.ErrExist) {
			err = n.check(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *nameRun) forget() error {
	for _, name := range n.remove {
		if _, err := os.Lstat(n.partners().path(name)); err != nil || !validName(name) {
			return fail(exitUsage, fmt.Errorf("no partner here is called %q", name), "`%s` lists them", n.commandLine("name"))
		}
	}
	for _, name := range n.remove {
		if err := os.Remove(n.partners().path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return rawio.SyncDir(string(n.partners()))
}

func (n *nameRun) importList() error {
	list, err := n.readSheet(n.list)
	if err != nil {
		return err
	}
	var added []partner
	seen := map[string]client.Identity{} // in lower case, since some file systems do not tell cases apart
	err = list.each("no name has been added", func(r row) error {
		p, err := list.partner(r)
		if err != nil {
			return err
		}
		if had, twice := seen[strings.ToLower(p.Name)]; twice && had != p.Identity && p.Name != "" {
			return fmt.Errorf("an earlier line has the name %s too", p.Name)
		}
		added, seen[strings.ToLower(p.Name)] = append(added, p), p.Identity
		return n.check(p)
	})
	if err != nil {
		return err
	}
	if err := n.add(added...); err != nil {
		return err
	}
	return n.print(map[string]int{"imported": len(added)}, func(w io.Writer) {
		fmt.Fprintln(w, "imported", count(len(added), "name"))
	})
}
