package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/quorum"
)

const checkpointHelp = `Choose the real branch of a disputed section, or revive one whose key has expired.
For sections that have only stopped, try "lanternet rescue" first.

Run this on an anchor's machine once the nodes are back. It asks each --node for
the renewal that its section has agreed on, shows it to you, signs it with the
anchor's key, and hands it to the members. Name one node of each section that is to
be revived, and only nodes that you trust: you are telling the whole network that
their branch is the real one. Nodes that lag behind those sections, such as an
anchor that was away, get a checkpoint for their present keys.

It signs only what a named node itself reports, and over a third of that node's
section with it, unless you give --few. A node's answer is not signed, so each must
be on this machine, at the end of an SSH tunnel, or behind HTTPS.

If several anchors must sign, each operator runs it once with --wait, and leaves it
running for up to a day. It signs each later key on the branch that you have chosen,
and exchanges signatures through the anchors. Without --wait, take --file to the next
anchor's machine. All must then sign before the key expires or is replaced.`

type checkpointRun struct {
	*app
	dir, network, file string
	urls, keys         []string
	yes, few, wait     bool
}

// checkpointResult is what became of one section's checkpoint.
type checkpointResult struct {
	Key     string `json:"key"`
	Missing int    `json:"signatures_missing"`
	Taken   int    `json:"taken_by"`
}

func (a *app) checkpointCommand() *cobra.Command {
	c := &checkpointRun{app: a}
	cmd := &cobra.Command{
		Use: "checkpoint", Short: "Choose a section's real branch", Long: checkpointHelp, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return c.run(cmd.Context()) },
	}
	dirFlag(cmd, &c.dir)
	cmd.Flags().StringVar(&c.network, "network", "", "the network `file` (default: the one in the directory)")
	cmd.Flags().StringArrayVar(&c.urls, "node", []string{ownNode}, "API `URL` of a node that you trust; may be repeated")
	cmd.Flags().StringArrayVar(&c.keys, "key", nil, "an anchor's key `file`; may be repeated (default: anchor.key in --dir)")
	cmd.Flags().StringVar(&c.file, "file", "checkpoint.json", "`file` in which signatures gather")
	// This lets a script sign; no gain was measured. It is off because a signature cannot be taken back, so a person should see what it is for.
	// Turn it on only when that has been checked in another way. See journal/long-range-attacks.md.
	cmd.Flags().BoolVar(&c.yes, "yes", false, "sign without asking")
	// This revives a section whose last key too few remember, a gain that has no figure. It is off because one node's word then decides.
	// Turn it on only if an expired section's members hold different keys, and its disks were restored. See journal/bugs/SY3.md.
	cmd.Flags().BoolVar(&c.few, "few", false, "sign a named node's present key even if its peers lag behind it")
	// This lets operators be slower than a key. It is off because the command then runs for hours, and signs unattended.
	// Turn it on whenever other operators must sign too. See journal/standing-word.md.
	cmd.Flags().BoolVar(&c.wait, "wait", false, "keep running, and sign the branch's later keys, until enough anchors have")
	return cmd
}

func (c *checkpointRun) run(ctx context.Context) error {
	network, err := node.ReadNetwork(cmp.Or(c.network, node.Dir(c.dir).NetworkFile()))
	if err != nil {
		return fail(exitUsage, err, "name an anchor's data directory with --dir")
	}
	for _, url := range c.urls {
		if !checkpoint.Private(url) {
			return fail(exitUsage, fmt.Errorf("anyone on the way to %s could answer for it", url), "use its https URL, or a tunnel such as `ssh -L`")
		}
	}
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	reports := checkpoint.Survey(ctx, transport, c.urls)
	if len(reports) == 0 {
		return fail(exitUnreachable, errors.New("no node answers"), "start the nodes first, and name one with --node")
	}
	drafts, err := c.agreed(reports)
	if err != nil {
		return fail(exitInvalid, err, "nothing was signed; try again in a minute, and if it lasts, find out which branch is real, and name a node that is on it")
	}
	if len(drafts) == 0 {
		return fail(exitUnhealthy, fmt.Errorf("none of %s has a renewal that waits for a checkpoint", count(len(reports), "node")),
			"an expired section agrees on one once more than two thirds of it are back; see `lanternet status`, and if its members hold different keys, --few")
	}
	if err := c.confirm(reports, drafts); err != nil {
		return err
	}
	others, err := c.adopt(drafts)
	if err != nil {
		return err
	}
	if err := signAsAnchors(network, c.dir, c.keys, drafts); err != nil {
		return err
	}
	if c.wait {
		return c.stand(ctx, network, transport, reports, drafts)
	}
	var delivered []chain.Ref
	for _, draft := range drafts {
		point, missing := draft.Checkpoint(network)
		result := checkpointResult{Key: draft.Key.String(), Missing: missing}
		if missing == 0 {
			if result.Taken, err = reports.Deliver(ctx, transport, point); err != nil {
				return err
			}
			delivered = append(delivered, draft.Key)
		}
		if err := c.print(result, result.write); err != nil {
			return err
		}
	}
	if len(delivered) < len(drafts) {
		return c.save(network, append(drafts, others...))
	}
	if key, expired := checkpoint.Ask(ctx, transport, c.urls).Expired(delivered); expired {
		return fail(exitUnhealthy, fmt.Errorf("key %v has expired, so its section is still stopped", key),
			"it now agrees on a renewal; have the anchors sign that within %s, or with --wait, which allows a day",
			span(network.Params.Lifetime))
	}
	return nil
}

func (c *checkpointRun) agreed(reports checkpoint.Reports) ([]*checkpoint.Draft, error) {
	if c.few {
		return reports.AgreedByFew(c.urls)
	}
	return reports.Agreed(c.urls)
}

func (r checkpointResult) write(w io.Writer) {
	if r.Missing > 0 {
		fmt.Fprintf(w, "key %s: signed, and needs %s\n", r.Key, count(r.Missing, "more anchor"))
	} else {
		fmt.Fprintf(w, "key %s: checkpoint taken by %s\n", r.Key, count(r.Taken, "node"))
	}
}

// confirm shows the operator each key in full, and who reports it.
func (c *checkpointRun) confirm(reports checkpoint.Reports, drafts []*checkpoint.Draft) error {
	for _, draft := range drafts {
		key, what := draft.Key, "present key"
		url, renewal := reports.Source(c.urls, key)
		if renewal {
			what = "renewal"
		}
		fmt.Fprintf(c.stderr, "section %v, generation %d, key %v: the %s that %s reports\n", key.Prefix, key.Generation, key.ID, what, url)
	}
	return c.agree(c.yes, "Everyone will believe a checkpoint, and it cannot be withdrawn. Sign?")
}

// adopt gives the drafts the signatures from the file, and returns the file's drafts for other keys.
// It tells the operator if a section's signatures start afresh.
func (c *checkpointRun) adopt(drafts []*checkpoint.Draft) (others []*checkpoint.Draft, err error) {
	var earlier []checkpoint.Draft
	file, err := textfile.Read(c.file)
	if err == nil {
		err = json.Unmarshal(file, &earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", c.file, err)
	}
	for _, old := range earlier {
		if !slices.ContainsFunc(drafts, func(d *checkpoint.Draft) bool { return d.Key == old.Key }) {
			others = append(others, &old)
		}
	}
	for _, draft := range drafts {
		draft.Adopt(earlier)
		i := slices.IndexFunc(others, func(d *checkpoint.Draft) bool { return d.Key.Prefix.Overlaps(draft.Key.Prefix) })
		if i >= 0 && len(draft.Signatures) == 0 {
			fmt.Fprintf(c.stderr, "%s has signatures for key %v, which do not count for key %v: those anchors must sign again\n",
				c.file, others[i].Key, draft.Key)
		}
	}
	return others, nil
}

// anchorKeys reads the keys in some files, or else the anchor's key in a directory.
func anchorKeys(dir string, paths []string) (secrets []*quorum.Secret, err error) {
	if len(paths) == 0 {
		paths = []string{node.Dir(dir).AnchorFile()}
	}
	for _, path := range paths {
		secret, err := node.ReadKey(path)
		if err != nil {
			return nil, err
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}

// signAsAnchors signs with those keys.
func signAsAnchors(network *chain.Network, dir string, keys []string, drafts []*checkpoint.Draft) error {
	secrets, err := anchorKeys(dir, keys)
	for _, secret := range secrets {
		for _, draft := range drafts {
			if err := draft.Sign(network, secret); err != nil {
				return fail(exitUsage, err, "run this on an anchor's machine, or name an anchor's key with --key")
			}
		}
	}
	return err
}

func (c *checkpointRun) save(network *chain.Network, drafts []*checkpoint.Draft) error {
	file, err := json.MarshalIndent(drafts, "", "  ")
	if err == nil {
		err = node.ReplaceFile(c.file, append(file, '\n'))
	}
	if err != nil {
		return err
	}
	return fail(exitUnhealthy, errors.New("more anchors must sign"),
		"take %s to another anchor's machine, and run this command there; a renewal expires %s after it was agreed, "+
			"and a running section replaces its present key at least every %s; with --wait there is a day",
		c.file, span(network.Params.Lifetime), span(network.Params.Renewal))
}
