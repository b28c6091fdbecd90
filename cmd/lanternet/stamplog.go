package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/stamplog"
	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/internal/wire"
)

const networkStampsHelp = `Show whether each anchor has its copy of the sealed logs of stamps, without which
old receipt files cannot outlast their anchors. After a change of the anchors, keep
the old ones running until this exits with 0. It exits with 7 while a copy lacks.`

// reportsFile carries the anchors' reports to a machine that drafts offline.
type reportsFile struct {
	Reports []byte `json:"stamp_logs"`
	// Network is the newest network file that was to be had. It shows whether the drafter's is out of date.
	Network json.RawMessage `json:"network,omitempty"`
}

type anchorLog struct {
	Endpoint string `json:"endpoint"`
	Former   bool   `json:"former"`
	Stamps   int64  `json:"stamps"`
	State    string `json:"state"`
	Done     bool   `json:"done"`

	newer bool // the anchor has a later revision than the network file
}

func (a *app) networkStampsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "stamps", Short: "Check the anchors' logs of stamps", Long: networkStampsHelp, Args: cobra.NoArgs,
	}
	h := a.newHome(cmd)
	h.networkFlag(cmd)
	save := cmd.Flags().String("save", "", "also write their heads to this `file`, for \"network revise --stamps\"")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := h.network()
		if err != nil {
			return err
		}
		anchors := slices.Concat(network.Latest().Anchors, network.DepartedAnchors())
		reports, err := stamplog.Ask(cmd.Context(), network, anchors)
		if err != nil {
			a.progress("%v", err)
		}
		if *save != "" {
			newest := reports.Newest(cmd.Context(), network)
			file, _ := json.Marshal(reportsFile{wire.Encode(&reports), newest.File()}) // a network file is JSON
			if err := node.ReplaceFile(*save, append(file, '\n')); err != nil {
				return err
			}
		}
		var logs []anchorLog
		for _, anchor := range anchors {
			logs = append(logs, describeLog(network, reports, anchor))
		}
		err = a.print(logs, func(w io.Writer) {
			for _, log := range logs {
				fmt.Fprintf(w, "%s: %s\n", log.Endpoint, log.State)
			}
		})
		if err != nil {
			return err
		}
		return logsVerdict(logs)
	}
	return cmd
}

func errOldNetworkFile() error {
	return fail(exitUnhealthy, errors.New("this network file is out of date"),
		"give --network the network.json of a running node")
}

func logsVerdict(logs []anchorLog) error {
	switch {
	case slices.ContainsFunc(logs, func(log anchorLog) bool { return log.newer }):
		return errOldNetworkFile()
	case slices.ContainsFunc(logs, func(log anchorLog) bool { return !log.Done }):
		return fail(exitUnhealthy, errors.New("not every anchor has every log"), "keep all running, and ask again")
	}
	return nil
}

func describeLog(network *chain.Network, reports stamplog.Reports, anchor chain.Anchor) anchorLog {
	terms, r := network.Latest(), reports.Of(anchor)
	log := anchorLog{Endpoint: anchor.Endpoint, Former: !slices.Contains(terms.Anchors, anchor)}
	if r == nil {
		log.State, log.Done = "does not answer", log.Former
		return log
	}
	log.Stamps, log.newer = r.Head.Size, r.Revision > terms.Number
	switch uncopied := reports.Uncopied(r); {
	case r.Revision != terms.Number:
		log.State = fmt.Sprintf("has revision %d, and this network file has %d", r.Revision, terms.Number)
	case r.State == call.LogRestoring:
		log.State = "has restarted, and waits to compare its log with the other anchors', or else its section's"
	case r.State == call.LogClosing:
		log.State = "waits for the new anchors to stamp its log"
	case r.State == call.LogUnmirrored:
		log.State = "has yet to exchange logs with the members of its section"
	case log.Former:
		log.State, log.Done = "is no longer an anchor", true
	case uncopied > 0:
		log.State = "has yet to copy " + count(uncopied, "log")
	case r.State == call.LogAwaitingClosed:
		log.State = "waits for the former anchors to hand over their last stamps"
	default:
		const text = "has logged %s, and holds all that are sealed"
		log.State, log.Done = fmt.Sprintf(text, count(int(log.Stamps), "stamp")), true
	}
	return log
}

// sealing is the flags that say where a draft gets the heads of the anchors' logs.
type sealing struct {
	file    string
	abandon bool
}

func (s *sealing) register(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&s.file, "stamps", "", "the `file` from \"network stamps --save\" (default: ask the anchors)")
	// This lets anchors that are lost for good be replaced, a gain that has no figure. It is off because receipt files
	// since the last revision may then stop being proof. Turn it on only if the logs are gone. See journal/stamps.md.
	f.BoolVar(&s.abandon, "abandon-stamps", false, "change the anchors though too few of their logs can be sealed")
}

// seal puts the heads of the anchors' logs in a draft. A draft that keeps
// the anchors can do without, since the next revision then seals the same stamps. It returns how many anchors answer.
func (a *app) seal(ctx context.Context, s sealing, network *chain.Network, draft *chain.Terms) (up int, err error) {
	var reports stamplog.Reports
	var newest *chain.Network
	if s.file == "" {
		reports, err = stamplog.Ask(ctx, network, network.Latest().Anchors)
		newest = reports.Newest(ctx, network)
	} else if reports, newest, err = readReports(network, s.file); err != nil {
		return 0, fail(exitUsage, fmt.Errorf("%s: %w", s.file, err), "make it with `lanternet network stamps --save FILE`")
	}
	if err != nil {
		a.progress("%v", err)
	}
	if stamplog.Follows(newest, network) { // the draft would be a rival
		return 0, errOldNetworkFile()
	}
	var short int
	draft.Logs, short = reports.Heads(network, time.Now())
	switch {
	case short == 0:
	case draft.SameAnchors(network.Latest()):
		a.progress("too few anchors answer, so some stamps stay unsealed until the next revision")
	case !s.abandon:
		const text = "sealing every stamp takes the whole logs of %s, and unsealed receipt files end with their anchors"
		return 0, fail(exitUnreachable, fmt.Errorf(text, count(short, "more anchor")),
			"start all anchors, and wait until `lanternet network stamps` exits with 0; "+
				"give --stamps on a machine that is offline, or --abandon-stamps if they are lost for good")
	}
	for _, anchor := range network.Latest().Anchors {
		if reports.Of(anchor) != nil {
			up++
		}
	}
	return up, nil
}

// readReports returns the reports in a reportsFile, and its network, or the given network if the file has none.
func readReports(network *chain.Network, path string) (reports stamplog.Reports, newest *chain.Network, err error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, nil, err
	}
	file := reportsFile{Network: network.File()}
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, nil, err
	}
	if newest, err = chain.ParseNetwork(file.Network); err != nil {
		return nil, nil, err
	}
	reports, err = stamplog.Decode(network, file.Reports)
	current := func(r call.LogReport) bool { return r.Revision >= network.Latest().Number }
	if len(reports) > 0 && !slices.ContainsFunc(reports, current) {
		const text = "it was saved before revision %d, so it lacks the stamps since"
		return nil, nil, fmt.Errorf(text, network.Latest().Number)
	}
	return reports, newest, err
}

func describeSeals(w io.Writer, heads []chain.LogHead) {
	if len(heads) == 0 {
		fmt.Fprintln(w, "  it seals no stamps of receipts")
	}
	for i, head := range heads {
		if slices.Contains(heads[:i], head) {
			continue
		}
		fmt.Fprintf(w, "  it seals a log of %s, with the head %v\n", count(int(head.Size), "stamp"), head.Root)
	}
}
