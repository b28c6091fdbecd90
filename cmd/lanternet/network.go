package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const networkInitHelp = `Start a new network, with this node as a founder, and write its network file.

A network needs four founders, so that no disk has the only copy of a message. Run
"lanternet network contact" on each of the others first, and give what it prints as
--founder. This node is also an anchor: it signs the checkpoints that newcomers
start from, with a key of its own.

Offline keys renew the network file each year, and can replace the anchors. Make
them elsewhere with "lanternet network keygen". If none is given, one is written
to offline.key: move it off this machine, and do not lose it.

A newcomer needs a ticket from the anchors, which takes an IPv4 address and four
hours. With --slots 0 the network is open: nodes join at once, wherever they like,
so anyone who can reach it can capture it.

Without --register, a section that is stopped for five hours waits for "lanternet rescue".
With it, sections come back unaided, but all mail stops if the anchors are away for as long.`

// ownOfflineKey is where init puts an offline key if it is given none. It is not in the node's directory.
const ownOfflineKey = "offline.key"

func (a *app) networkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "network", Short: "Start a new network, or revise its file", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }, // or a mistyped subcommand would succeed
	}
	cmd.AddCommand(a.networkInitCommand(), a.networkFoundCommand(), a.networkContactCommand())
	cmd.AddCommand(a.networkKeygenCommand(), a.networkReviseCommand(), a.networkSignCommand(), a.networkPublishCommand())
	cmd.AddCommand(a.networkStampsCommand())
	return cmd
}

func (a *app) networkInitCommand() *cobra.Command {
	var dir string
	var founders []string
	var founder chain.Contact
	var m amendments
	var trial bool
	charter := chain.Charter{Params: chain.DefaultParams()}
	cmd := &cobra.Command{
		Use: "init NAME", Short: "Write the network file of a new network", Long: networkInitHelp, Args: cobra.ExactArgs(1),
		Example: "  lanternet network init ours --endpoint a.example.org:7420 --founder $B --founder $C --founder $D",
		RunE: func(cmd *cobra.Command, args []string) error {
			charter.Name = args[0]
			for _, text := range founders {
				_, text, _ = cutSigner(text) // a founder may be an anchor too
				contact, err := parseNode(text)
				if err != nil {
					return fail(exitUsage, err, "run `lanternet network contact` on that machine")
				}
				charter.Founders = append(charter.Founders, founderAt(contact))
			}
			if all := len(founders) + 1; all < chain.LeastMembers && !trial {
				return fail(exitUsage,
					fmt.Errorf("a network needs %d founders to survive the loss of one, and this has %d", chain.LeastMembers, all),
					"name the others with --founder, or add --trial if you can afford to lose its mail")
			}
			return a.found(node.Dir(dir), founder, charter, m)
		},
	}
	dirFlag(cmd, &dir)
	endpointFlag(cmd, &founder)
	m.register(cmd)
	f, p := cmd.Flags(), &charter.Params
	f.StringArrayVar(&founders, "founder", nil, "a further founder, as `key@host:port`, with ,URL unless its API is at port "+apiPort+"; may be repeated")
	// This lets one machine try a network by itself. It is off because one disk may then hold the only copy of a message
	// that has a receipt. Turn it on only for mail that can be lost. See journal/seats.md.
	f.BoolVar(&trial, "trial", false, "allow fewer than four founders: until four are members, one failure stops the network")
	f.DurationVar(&p.Lifetime, "lifetime", p.Lifetime, "how long a section's key is trusted")
	f.DurationVar(&p.Renewal, "renewal", p.Renewal, "the age at which a section replaces its key")
	f.DurationVar(&p.Skew, "skew", p.Skew, "how far clocks may differ; lower it with --lifetime, to try out a rescue")
	f.DurationVar(&p.Batch, "batch", p.Batch, "how long a join, or one eviction, may wait to share a handover")
	return cmd
}

func endpointFlag(cmd *cobra.Command, contact *chain.Contact) {
	cmd.Flags().StringVar(&contact.Endpoint, "endpoint", "", "`host:port` at which other nodes reach this one")
	_ = cmd.MarkFlagRequired("endpoint") // the flag exists
	cmd.Flags().StringVar(&contact.API, "api-url", "", "`URL` at which applications reach this node (default: port "+apiPort+" of the endpoint's host)")
}

func defaultAPI(endpoint string) string {
	host, _, _ := net.SplitHostPort(endpoint)
	return node.DefaultAPI(host)
}

// parseNode gives every node an API, since a new client starts from whichever anchor answers.
func parseNode(text string) (chain.Contact, error) {
	text, api, _ := strings.Cut(text, ",")
	contact, err := parseContact(text)
	contact.API = cmp.Or(api, defaultAPI(contact.Endpoint))
	return contact, err
}

func formatNode(contact chain.Contact) string {
	if contact.API == defaultAPI(contact.Endpoint) {
		return formatContact(contact)
	}
	return formatContact(contact) + "," + contact.API
}

// An anchor is written as its signing key, a plus sign and its node.
func cutSigner(text string) (signer quorum.PublicKey, rest string, found bool) {
	first, rest, found := strings.Cut(text, "+")
	if !found || signer.UnmarshalText([]byte(first)) != nil {
		return signer, text, false
	}
	return signer, rest, true
}

func parseAnchor(text string) (chain.Anchor, error) {
	signer, rest, found := cutSigner(text)
	if !found {
		return chain.Anchor{}, fmt.Errorf("%q is not what `lanternet network contact --anchor` prints", text)
	}
	contact, err := parseNode(rest)
	return chain.Anchor{Signer: signer, Contact: contact}, err
}

func formatAnchor(anchor chain.Anchor) string {
	return anchor.Signer.String() + "+" + formatNode(anchor.Contact)
}

// anchorIn makes a directory's node an anchor, with a new key if need be.
func anchorIn(dir node.Dir, contact chain.Contact) (chain.Anchor, error) {
	secret, err := node.EnsureKey(dir.AnchorFile())
	if err != nil {
		return chain.Anchor{}, err
	}
	return chain.Anchor{Signer: secret.Public(), Contact: contact}, nil
}

// identify fills in a contact's key from a directory, making the key if need be.
func identify(dir node.Dir, contact *chain.Contact) error {
	if err := checkEndpoint(contact.Endpoint); err != nil {
		return fail(exitUsage, fmt.Errorf("endpoint: %w", err), "")
	}
	contact.API = cmp.Or(contact.API, defaultAPI(contact.Endpoint))
	if err := checkAPIURL(contact.API); err != nil {
		return fail(exitUsage, fmt.Errorf("api-url: %w", err), "")
	}
	secret, err := dir.Identity()
	if err == nil {
		contact.Key = secret.Public()
	}
	return err
}

func founderAt(contact chain.Contact) chain.Node {
	return chain.Node{Contact: contact, Address: address.Address(contact.Key)}
}

func (a *app) found(dir node.Dir, founder chain.Contact, charter chain.Charter, m amendments) error {
	if err := unclaimed(dir); err != nil {
		return err
	}
	if err := identify(dir, &founder); err != nil {
		return err
	}
	anchor, err := anchorIn(dir, founder)
	if err != nil {
		return err
	}
	charter.Founded = chain.Millis(time.Now())
	charter.Founders = append([]chain.Node{founderAt(founder)}, charter.Founders...)
	charter.First = chain.Terms{Number: 1, Retires: charter.Founded, Anchors: []chain.Anchor{anchor}, LeastWire: wire.Version}
	if len(m.offline) == 0 {
		offline, err := node.EnsureOfflineKey(ownOfflineKey)
		if err != nil {
			return fail(exitFailure, err, "give an offline key with --offline")
		}
		charter.First.Offline = quorum.Roster{offline.Public()}
		a.progress("the offline key is in %s. Move it off this machine, and keep it: without it the network file expires for good", ownOfflineKey)
	}
	if err := m.apply(&charter.First, charter.Founded); err != nil {
		return fail(exitUsage, err, "see `lanternet network init --help`")
	}
	network, err := chain.NewNetwork(charter, quorum.Ed25519())
	if err != nil {
		return fail(exitUsage, err, "see `lanternet network init --help`")
	}
	if err := seatFounder(dir, network); err != nil {
		return err
	}
	return a.print(map[string]any{"network": network.ID, "file": dir.NetworkFile()}, func(w io.Writer) {
		fmt.Fprintf(w, "founded network %q (%.8s)\n\n", network.Name, network.ID)
		describeRegister(w, "", &network.First, &network.Params)
		fmt.Fprintf(w, "\nStart this node within %s:\n  lanternet node --dir %s\n", span(network.Params.Lifetime), dir)
		if len(network.Founders) > 1 {
			fmt.Fprintln(w, "Each other founder must, before its first start, run:\n  lanternet network found network.json")
		}
		fmt.Fprintf(w, "Renew the network file before %s, with:\n  lanternet network revise\n", network.First.Expires.Format(time.DateOnly))
		fmt.Fprintf(w, "Give %s to others, who join with:\n  lanternet node --network network.json\n", dir.NetworkFile())
	})
}

func (a *app) networkContactCommand() *cobra.Command {
	var dir string
	var contact chain.Contact
	var asAnchor bool
	cmd := &cobra.Command{
		Use: "contact", Short: "Print a node's key@host:port, making its key if need be", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := identify(node.Dir(dir), &contact); err != nil {
				return err
			}
			text := formatNode(contact)
			if asAnchor {
				anchor, err := anchorIn(node.Dir(dir), contact)
				if err != nil {
					return err
				}
				text = formatAnchor(anchor)
			}
			return a.print(map[string]string{"contact": text}, func(w io.Writer) { fmt.Fprintln(w, text) })
		},
	}
	dirFlag(cmd, &dir)
	endpointFlag(cmd, &contact)
	// This lets a node be named as an anchor, a gain that has no figure. It is off because other nodes need no such key to guard. Turn it on for a
	// node that the network file is about to name. See journal/succession.md.
	cmd.Flags().BoolVar(&asAnchor, "anchor", false, "also make the key with which it signs checkpoints, from its next start, and print that first")
	return cmd
}
