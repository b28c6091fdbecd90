package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
	"github.com/lanternet/lanternet/internal/textfile"
)

const rescueHelp = `Find every section that has stopped, and bring them all back with one order.

Run this on an anchor's machine, once all nodes that will return have run for a
minute. It asks every member of every section. For each section that has stopped it
says why, what the order would do, and what that would risk. Then it asks before it
signs with the anchor's key.

If several anchors must sign, each operator runs it once with --wait, and leaves it
running. It surveys again every ten minutes, signs what those sections need by then,
and exchanges signatures through the anchors. It never calls more members absent than
you have agreed to. It ends when the sections have gone on, or after four key
lifetimes, which is a day by default.

Without --wait, take --file to the next anchor's machine. The run that completes the
order hands it out. Those who have signed must sign again if a section has changed.

An anchor that has lost track of a section needs no file and no other signature. It
trusts that section's key as soon as its own operator has run this.

Sign only if you know that the absent members have stopped, and are not just
cut off from you. If you are wrong, a section's key may fork, and mail with receipts
may be lost.`

type rescueRun struct {
	*app
	dir, networkFile, file, url string
	keys                        []string
	yes, dryRun, wait           bool

	network  *chain.Network
	surveyed time.Time // when the survey began, which is what the operator's word is about
}

// rescueResult is one stopped section, and what became of its entry in the order.
type rescueResult struct {
	Section string       `json:"section"`
	Key     string       `json:"key"`
	Cause   survey.Cause `json:"cause"`
	Members int          `json:"members"`
	Up      int          `json:"up"`
	Why     string       `json:"why"`
	Cure    string       `json:"cure"`
	Risk    string       `json:"risk,omitempty"`
	Until   time.Time    `json:"until,omitzero"`
	Missing int          `json:"signatures_missing,omitempty"`
	Taken   int          `json:"taken_by,omitempty"`
	Unaware []string     `json:"anchors_behind,omitempty"`

	finding *survey.Finding // nil if no signature from here can help
	draft   *survey.Draft   // nil unless it has been signed
	refusal error
}

func (a *app) rescueCommand() *cobra.Command {
	r := &rescueRun{app: a}
	cmd := &cobra.Command{
		Use: "rescue", Short: "Bring back every section that has stopped", Long: rescueHelp, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return r.run(cmd.Context()) },
	}
	dirFlag(cmd, &r.dir)
	flags := cmd.Flags()
	flags.StringVar(&r.networkFile, "network", "", "the network `file` (default: the one in the directory)")
	flags.StringVar(&r.url, "node", ownNode, "API `URL` of your anchor")
	flags.StringArrayVar(&r.keys, "key", nil, "an anchor's key `file`; may be repeated (default: anchor.key in --dir)")
	flags.StringVar(&r.file, "file", "rescue.json", "`file` in which the order gathers signatures")
	flags.BoolVar(&r.dryRun, "dry-run", false, "only say which sections have stopped")
	// This lets a script sign, a gain that has no figure. It is off because only a person can know that the absent
	// have really stopped. Turn it on when that has been checked in another way. See journal/rescue.md.
	flags.BoolVar(&r.yes, "yes", false, "sign without asking")
	// This spares operators a second signing. It is off because the command then runs for hours, and signs unattended.
	// Turn it on whenever other operators must sign too. See journal/standing-word.md.
	flags.BoolVar(&r.wait, "wait", false, "keep running and signing until the sections have gone on")
	cmd.MarkFlagsMutuallyExclusive("wait", "dry-run")
	return cmd
}

func (r *rescueRun) run(ctx context.Context) (err error) {
	r.network, err = r.readNetwork()
	if err != nil {
		return fail(exitUsage, err, "name an anchor's data directory with --dir")
	}
	if !checkpoint.Private(r.url) {
		return fail(exitUsage, fmt.Errorf("anyone on the way to %s could answer for it", r.url),
			"use its https URL, or a tunnel such as `ssh -L`")
	}
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	nodes := survey.Remote{Network: r.network, URL: r.url, Anchor: api.NewRemote(transport, r.url)}
	r.surveyed = time.Now()
	taken, err := survey.Take(ctx, r.network, nodes, r.url)
	if err != nil {
		return fail(exitUnreachable, fmt.Errorf("%s: %w", r.url, err), "start your anchor, and name it with --node")
	}
	results := r.diagnose(ctx, taken)
	if err := ctx.Err(); err != nil {
		return err
	}
	curable := slices.DeleteFunc(slices.Clone(results), func(result *rescueResult) bool { return result.finding == nil })
	if !r.dryRun && len(curable) > 0 {
		if err := r.sign(curable); err != nil {
			return err
		}
		r.instruct(ctx, taken, curable)
		r.deliver(ctx, taken, curable)
	}
	var awaited []*rescueResult
	for _, result := range results {
		if r.wait && result.draft != nil && result.Cause != survey.Untrusted {
			awaited = append(awaited, result)
		} else if err := r.print(result, result.write); err != nil {
			return err
		}
	}
	if len(awaited) > 0 {
		return r.stand(ctx, nodes, taken, awaited)
	}
	return cmp.Or(r.verdict(results), r.checkAnchors(taken))
}

func (r *rescueRun) readNetwork() (*chain.Network, error) {
	return node.ReadNetwork(cmp.Or(r.networkFile, node.Dir(r.dir).NetworkFile()))
}

// diagnose shows the operator each stopped section.
func (r *rescueRun) diagnose(ctx context.Context, taken *survey.Survey) (results []*rescueResult) {
	now := time.Now()
	findings, sections := taken.Findings(ctx, now)
	for _, f := range findings {
		result := &rescueResult{
			Section: f.Prefix.String(), Key: f.Ref.String(), Cause: f.Cause, Members: len(f.Roster), Up: f.Present(),
		}
		result.Why, result.Cure, result.Risk = f.Explain(r.network, now)
		r.progress("section %s, key %s: %s\n  cure: %s", result.Section, result.Key, result.Why, result.Cure)
		if f.Cause == survey.Untrusted {
			result.Unaware, result.Missing = taken.Unaware(f.Ref)
		}
		othersOnly := f.Cause == survey.Untrusted && !f.Behind && len(r.keys) == 0
		if f.Rescuable() && !othersOnly {
			result.finding = f
			r.progress("  risk: %s", result.Risk)
		}
		results = append(results, result)
	}
	r.progress("%s answered. Stopped: %d of %s.",
		count(taken.Answered(), "member"), len(findings), count(sections, "section"))
	return results
}

// sign takes over the drafts in the file that still hold, adds this machine's signatures, and saves the order.
func (r *rescueRun) sign(results []*rescueResult) error {
	var earlier map[chain.Ref]*survey.Draft
	text, err := textfile.Read(r.file)
	if err == nil {
		earlier, err = survey.Parse(r.network, text)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fail(exitUsage, fmt.Errorf("%s: %w", r.file, err), "copy it again, or name a new file with --file")
	}
	var drafts []*survey.Draft
	var signable []*checkpoint.Draft
	for _, result := range results {
		former := earlier[result.finding.Ref]
		delete(earlier, result.finding.Ref)
		if result.Cause == survey.Untrusted {
			result.draft = result.finding.Draft(r.network, r.surveyed, nil)
			signable = append(signable, &result.draft.Draft)
			continue
		}
		result.draft = result.finding.Draft(r.network, r.surveyed, former)
		if former != nil && former != result.draft {
			r.progress("section %s is no longer as %s says, so its entry needs new signatures", result.Section, r.file)
		}
		drafts, signable = append(drafts, result.draft), append(signable, &result.draft.Draft)
	}
	// This operator's line may be at fault, so the next one is shown the drafts that are not signed here too.
	for _, key := range slices.SortedFunc(maps.Keys(earlier), func(a, b chain.Ref) int { return a.Prefix.Compare(b.Prefix) }) {
		if r.surveyed.Before(earlier[key].Until(r.network)) {
			drafts = append(drafts, earlier[key])
		}
	}
	if r.wait {
		r.progress("With --wait, if a key expires meanwhile, this also has the anchors confirm its successor.")
	}
	const question = "Sign only if you know that the absent members have stopped, and are not just cut off. Sign?"
	if err := r.agree(r.yes, question); err != nil {
		return err
	}
	if err := signAsAnchors(r.network, r.dir, r.keys, signable); err != nil || len(drafts) == 0 {
		return err
	}
	if text, err = survey.File(r.network, drafts); err != nil {
		return err
	}
	return node.ReplaceFile(r.file, text)
}

// instruct has the anchors whose keys are here trust the sections of which they have lost track.
func (r *rescueRun) instruct(ctx context.Context, taken *survey.Survey, results []*rescueResult) {
	var entries []order.Entry
	var untrusted []*rescueResult
	for _, result := range results {
		if result.Cause == survey.Untrusted {
			entry, _ := result.draft.Entry(r.network)
			entries, untrusted = append(entries, entry), append(untrusted, result)
		}
	}
	refusal := taken.Instruct(ctx, entries)
	for _, result := range untrusted {
		result.Unaware, result.Missing = taken.Unaware(result.finding.Ref)
		result.refusal = refusal
		if result.Missing == 0 && refusal == nil {
			result.Taken = taken.Anchors() - len(result.Unaware)
		}
	}
}

// deliver hands out the entries that have enough signatures.
func (r *rescueRun) deliver(ctx context.Context, taken *survey.Survey, results []*rescueResult) {
	var entries []order.Entry
	var signed []*rescueResult
	for _, result := range results {
		if result.Cause == survey.Untrusted {
			continue
		}
		entry, missing := result.draft.Entry(r.network)
		result.Until, result.Missing = result.draft.Until(r.network), missing
		if missing == 0 {
			entries, signed = append(entries, entry), append(signed, result)
		}
	}
	for i, delivery := range taken.Deliver(ctx, entries) {
		signed[i].Taken, signed[i].refusal = delivery.Taken, delivery.Refusal
	}
}

func (r *rescueResult) write(w io.Writer) {
	until := r.Until.Format(time.RFC3339)
	switch {
	case r.Cause == survey.Untrusted && r.refusal != nil:
		fmt.Fprintf(w, "section %s: your anchor did not take its key: %q\n", r.Section, r.refusal)
	case r.Cause == survey.Untrusted && r.Missing > 0:
		fmt.Fprintf(w, "section %s: untrusted, and needs %s\n", r.Section, count(r.Missing, "more anchor"))
	case r.Cause == survey.Untrusted && r.Taken > 0:
		fmt.Fprintf(w, "section %s: order taken by %s\n", r.Section, count(r.Taken, "anchor"))
	case r.draft == nil:
		fmt.Fprintf(w, "section %s: %s\n", r.Section, r.Cause)
	case r.Missing > 0:
		fmt.Fprintf(w, "section %s: signed, and needs %s by %s\n", r.Section, count(r.Missing, "more anchor"), until)
	case r.Taken == 0:
		fmt.Fprintf(w, "section %s: no member took the order: %q\n", r.Section, r.refusal)
	default:
		fmt.Fprintf(w, "section %s: order taken by %s, and counts until %s\n",
			r.Section, count(r.Taken, "member"), until)
		if r.refusal != nil {
			fmt.Fprintf(w, "  not by all, so check it with --dry-run: %q\n", r.refusal)
		}
	}
}

// checkAnchors fails if too few anchors answer to carry an order out, or to say which keys they lack.
func (r *rescueRun) checkAnchors(taken *survey.Survey) error {
	terms := r.network.Latest()
	if taken.Anchors() >= terms.Threshold {
		return nil
	}
	return fail(exitUnhealthy, fmt.Errorf("only %d of %d anchors answer, and it takes %d to confirm a key",
		taken.Anchors(), len(terms.Anchors), terms.Threshold), "start the other anchors")
}

// verdict fails unless every stopped section has its order.
func (r *rescueRun) verdict(results []*rescueResult) error {
	left := slices.DeleteFunc(results, func(result *rescueResult) bool { return result.Taken > 0 })
	var unaware []string
	for _, result := range left {
		unaware = append(unaware, result.Unaware...)
	}
	slices.Sort(unaware)
	gathers := func(result *rescueResult) bool { return result.Missing > 0 && result.Cause != survey.Untrusted }
	switch {
	case len(left) == 0:
		return nil
	case slices.ContainsFunc(left, gathers):
		return fail(exitUnhealthy, errors.New("more anchors must sign"),
			"take %s to another anchor's machine, and run this command there, or have all use --wait", r.file)
	case len(unaware) > 0:
		return fail(exitUnhealthy, fmt.Errorf("%s stopped", count(len(left), "section")),
			"run `lanternet rescue` at the anchors that are behind: %s", strings.Join(slices.Compact(unaware), ", "))
	case r.dryRun && slices.ContainsFunc(left, func(result *rescueResult) bool { return result.finding != nil }):
		return fail(exitUnhealthy, fmt.Errorf("%s stopped", count(len(left), "section")),
			"unless an order is under way, run it without --dry-run")
	}
	return fail(exitUnhealthy, fmt.Errorf("%s without an order", count(len(left), "stopped section")), "see above")
}
