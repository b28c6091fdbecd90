package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/doctor"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

const (
	ownNode = "http://127.0.0.1:" + apiPort
	// askTimeout is how long an operator's question waits for a node.
	askTimeout = 15 * time.Second
	// Mail that is held for longer than this is worth a warning.
	heldTooLong = 10 * time.Second
)

// statusReport is what status prints.
type statusReport struct {
	Ready          bool          `json:"ready"`
	Stage          call.Stage    `json:"stage"`
	Verdict        string        `json:"verdict"`
	Warnings       []string      `json:"warnings"`
	Contact        string        `json:"contact"`
	Address        string        `json:"address"`
	Section        string        `json:"section"`
	Generation     uint64        `json:"generation"`
	Expiry         time.Time     `json:"expiry"`
	Revision       uint64        `json:"revision"`
	Refounded      time.Time     `json:"refounded,omitzero"`
	RevisionExpiry time.Time     `json:"revision_expiry"`
	TicketExpiry   time.Time     `json:"ticket_expiry,omitzero"`
	Awaits         call.Awaited  `json:"awaits,omitempty"`
	Wait           float64       `json:"wait_s,omitempty"`
	Members        int           `json:"members"`
	Up             int           `json:"up"`
	Needed         int           `json:"needed"`
	WaitsFor       []string      `json:"waits_for,omitempty"`
	Leader         string        `json:"leader,omitempty"`
	Reserves       int           `json:"reserves"`
	Neighbours     []string      `json:"neighbours"`
	Forks          int           `json:"forks"`
	Held           int           `json:"held"`
	OldestHeld     float64       `json:"oldest_held_s"`
	StoredBytes    int64         `json:"stored_bytes"`
	Room           call.Room     `json:"room"`
	Counters       call.Counters `json:"counters"`

	bare bool
}

func (a *app) statusCommand() *cobra.Command {
	var url string
	cmd := &cobra.Command{
		Use: "status", Short: "Show a node's state", Args: cobra.NoArgs,
		Long: "Show a node's state. The exit code is 0 if it is ready, 7 if it is not, and 6 if it does not answer.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), askTimeout)
			defer cancel()
			status, err := api.NewRemote(api.NewTransport(), url).Status(ctx)
			if local, ok := localNode(); ok && err != nil && !cmd.Flags().Changed("node") {
				a.progress("no node answers at %s, so this is the first node of the network in %s", url, localDir)
				url = local.API
				status, err = api.NewRemote(api.NewTransport(), url).Status(ctx)
			}
			if err != nil {
				return fail(exitUnreachable, fmt.Errorf("no node answers at %s: %w", url, err), "start one with `lanternet node`, or name one with --node")
			}
			now := time.Now()
			report := describe(&status, now)
			if err := a.print(report, func(w io.Writer) { report.write(w, now) }); err != nil || report.Ready {
				return err
			}
			hint := "if this lasts, run `lanternet doctor` on its machine"
			if status.Room.Refusal != "" {
				hint = doctor.NoRoomHint
			}
			if status.Stage == call.Applying && report.Awaits == call.AwaitsTime {
				hint = "nothing is wrong: leave it running"
			}
			if len(report.WaitsFor) > 0 && status.Stage == call.CatchingUp {
				hint = "its disk may be an old one, and those that it waits for may hold what it lacks, so bring them back; " +
					"only if they are gone for good, or the disk is surely current, restart it with --without for each"
			}
			if lostDisks(&status) {
				hint = "start any that it waits for from its current disk; if those disks are gone for good, " +
					"ask the anchors' operators for `lanternet rescue`, or restart it with --without for each"
			}
			if len(report.WaitsFor) > 0 && status.Stage == call.Sealed {
				hint = "the handover needs the reports of those that it waits for, so bring them back; " +
					"only if they are gone for good, restart the members with --without for each"
			}
			if status.Unconfirmed {
				hint = "bring back a quorum of any neighbouring section, or ask the anchors' operators for `lanternet rescue`"
			}
			if status.Stalled > 0 && status.Room.Refusal == "" {
				hint = doctor.StalledHint
			}
			return fail(exitUnhealthy, fmt.Errorf("the node is not ready"), "%s", hint)
		},
	}
	cmd.Flags().StringVar(&url, "node", ownNode, "the node's API `URL`")
	return cmd
}

// localNode returns the first anchor of the network that `lanternet up` keeps here, if there is one.
func localNode() (chain.Contact, bool) {
	network, err := node.ReadNetwork(localNetworkFile)
	if err != nil {
		return chain.Contact{}, false
	}
	return network.Latest().Anchors[0].Contact, true
}

func describe(s *call.Status, now time.Time) *statusReport {
	r := &statusReport{
		Ready: s.Ready(), Up: s.Headcount().Up, Needed: s.Headcount().Needed, Stage: s.Stage, Verdict: verdict(s), Warnings: warnings(s, now),
		Contact: formatContact(s.Node.Contact), Address: s.Node.Address.String(),
		Section: s.Ref.Prefix.String(), Generation: s.Ref.Generation, Expiry: s.Expiry, Refounded: s.Key.Refounded,
		Revision: s.Revision.Number, RevisionExpiry: s.Revision.Expires,
		TicketExpiry: s.Admission.Expires, Awaits: s.Admission.Awaits, Wait: s.Admission.Wait.Seconds(),
		Members: len(s.Census.Members), Reserves: len(s.Census.Reserves), Neighbours: []string{}, Forks: len(s.Forks),
		Held: s.Held, OldestHeld: s.OldestHeld.Seconds(), StoredBytes: s.Bytes, Room: s.Room, Counters: s.Counters, bare: s.Bare(),
	}
	if i := slices.IndexFunc(s.Census.Members, func(n chain.Node) bool { return n.Key == s.Leader }); i >= 0 {
		r.Leader = formatContact(s.Members()[i].Contact)
	}
	for _, member := range s.AwaitedContacts() {
		r.WaitsFor = append(r.WaitsFor, formatAwaited(member, s.Ref.Generation))
	}
	for _, neighbour := range s.Neighbours {
		r.Neighbours = append(r.Neighbours, neighbour.Prefix.String())
	}
	return r
}

// lostDisks reports whether a node has heard all its fellows, and a quorum of them know that their disks were rolled back.
// Only then is a node among those that it waits for while it catches up.
func lostDisks(s *call.Status) bool {
	return s.Stage == call.CatchingUp && len(s.Awaited) >= s.Key.Roster.Quorum() && slices.Contains(s.Awaited, s.Node.Key)
}

func verdict(s *call.Status) string {
	if s.Stalled > 0 {
		return fmt.Sprintf("its disk has stalled for %s, so it counts as down", span(s.Stalled))
	}
	section := fmt.Sprintf("section %v (%s)", s.Ref.Prefix, count(len(s.Census.Members), "member"))
	if lostDisks(s) {
		return fmt.Sprintf("%s has stopped: a quorum, with this node, has old or empty disks, and waits for the current ones", section)
	}
	if headcount := s.Headcount(); headcount.Short() && s.Stage != call.Expired {
		return fmt.Sprintf("section %v has no quorum, or this node is cut off from it: %v", s.Ref.Prefix, headcount)
	}
	if len(s.Awaited) > 0 && (s.Stage == call.Applying || s.Stage == call.Knocking) {
		return fmt.Sprintf("evicted from %s with unread mail; it joins again once a quorum there has taken that back", section)
	}
	if len(s.Awaited) > 0 && s.Stage == call.Leaving && !s.Key.Roster.Has(s.Node.Key) {
		return fmt.Sprintf("released from %s with unread mail; it exits once a quorum there has that", section)
	}
	if s.Stage.Ready() && s.Lacks != "" {
		return fmt.Sprintf("%s of %s, and still copying its %s; wipe no other disk there meanwhile", s.Stage, section, s.Lacks)
	}
	switch s.Stage {
	case call.Applying:
		return "joining, step 1 of 3: needs a ticket, and " + awaited(s)
	case call.Seeking:
		return "joining, step 2 of 3: asking the anchors and seeds for a live key; if this lasts, none of them answers"
	case call.Knocking:
		return fmt.Sprintf("joining, step 3 of 3: waiting for section %v to admit it, which must first reach it at %s; a node that has left waits %s to come back", s.Ref.Prefix, s.Node.Endpoint, span(admission.Rest))
	case call.Reserve:
		place := 1 + slices.IndexFunc(s.Census.Reserves, func(n chain.Node) bool { return n.Key == s.Node.Key })
		return fmt.Sprintf("reserve of %s, %s in line; it gets a seat when one is free or the section splits", section, humanize.Ordinal(place))
	case call.CatchingUp:
		return fmt.Sprintf("seated in %s, and catching up with the others before it signs", section)
	case call.Member:
		return fmt.Sprintf("member of %s, key %d, caught up", section, s.Ref.Generation)
	case call.Sealed:
		return fmt.Sprintf("member of %s, which is handing over from key %d to the next", section, s.Ref.Generation)
	case call.Expired:
		if s.Key.Register != 0 {
			return fmt.Sprintf("the key of %s has expired; the anchors renew it once they hear from most of its members", section)
		}
		if s.Renewal != nil {
			return fmt.Sprintf("the key of %s has expired; its renewal is agreed, and waits for `lanternet rescue`", section)
		}
		return fmt.Sprintf("the key of %s has expired; it waits for the anchors, or for enough members to agree on a renewal", section)
	case call.Leaving:
		return fmt.Sprintf("leaving %s; `lanternet leave` says what it waits for", section)
	}
	return "has left the network"
}

// awaited says what stands between a node and its next ticket, and for how long.
func awaited(s *call.Status) string {
	a := s.Admission
	switch a.Awaits {
	case call.AwaitsIPv4:
		return fmt.Sprintf("can get none, since %s has no IPv4 address; give one with --endpoint", s.Node.Endpoint)
	case call.AwaitsAnchors:
		return fmt.Sprintf("waits for the anchors: %d must answer, and %d do", a.Needed, a.Anchors)
	case call.AwaitsDial:
		return fmt.Sprintf("waits to be dialled back at %s: %d of the anchors must reach it, and %d do; check that the port is open", s.Node.Endpoint, a.Needed, a.Anchors)
	case call.AwaitsSlot:
		return fmt.Sprintf("must wait about %s, since its IP address holds all the tickets that one may", span(a.Wait))
	case call.AwaitsTime:
		return fmt.Sprintf("gets one in about %s, if the anchors can go on dialling it back at %s", span(a.Wait), s.Node.Endpoint)
	case call.AwaitsDraw:
		return "waits for the anchors to draw its place"
	}
	return "can get none, since this program is too old for the network's rules; upgrade it"
}

func warnings(s *call.Status, now time.Time) []string {
	list := []string{}
	if s.Room.Refusal != "" {
		list = append(list, "mail is refused: "+s.Room.Refusal)
	}
	if s.Bare() {
		return list
	}
	if headcount := s.Headcount(); s.Down > 0 && (!headcount.Short() || s.Stage == call.Expired) {
		list = append(list, "some members do not answer: "+headcount.String())
	}
	if roster := s.Key.Roster; roster.Has(s.Node.Key) && len(roster) < chain.LeastMembers {
		list = append(list, fmt.Sprintf("the section has under %d members, so it stops if any one does, and none can leave",
			chain.LeastMembers))
	}
	if a := s.Admission; s.Stage != call.Applying && a.Awaits != "" && (a.Expires.IsZero() || a.Awaits != call.AwaitsTime) {
		list = append(list, "a newcomer may take this node's place once it has no ticket; it needs a new one, and "+awaited(s))
	}
	for _, anchor := range s.AwaitedAnchors {
		list = append(list, "this anchor has restarted, and issues no tickets until it hears from another anchor, "+
			"or is started --without "+formatAwaited(anchor, s.Ref.Generation))
	}
	if s.OldestHeld > heldTooLong {
		list = append(list, fmt.Sprintf("%s held without a receipt, the oldest for %s", count(s.Held, "message"), span(s.OldestHeld)))
	}
	if s.Unconfirmed {
		list = append(list, "most of the section has restarted, so it makes no new key until a quorum of a neighbouring "+
			"section answers, or the anchors' operators run `lanternet rescue`")
	} else if left := s.Expiry.Sub(now); s.Stage.Ready() && left < s.Expiry.Sub(s.Key.Birth)/2 {
		list = append(list, fmt.Sprintf("the section has not renewed its key for %s; it may lack a quorum", span(now.Sub(s.Key.Birth))))
	}
	for _, fork := range s.Forks {
		list = append(list, fmt.Sprintf("fork: key %d of section %v certified two successors", fork.Key.Generation, fork.Key.Prefix))
	}
	if rivals := int(s.Counters.Rivals); rivals > 0 {
		list = append(list, fmt.Sprintf("fork: refused branches step over the accepted keys of %s; the log names them", count(rivals, "section")))
	}
	for _, rival := range s.RivalRevisions {
		list = append(list, fmt.Sprintf("fork: the offline keys have signed a second revision %d of the network file, which this node has refused", rival.Number))
	}
	if s.Revision.Excludes(s.Wire) {
		list = append(list, fmt.Sprintf("this program is too old, so upgrade it: it speaks wire format %d, and a node needs %d to join, or to come back if it loses its place", s.Wire, s.Revision.LeastWire))
	}
	if date := s.Revision.Expires.Format(time.DateOnly); s.Revision.Expired(now) {
		list = append(list, fmt.Sprintf("the network file expired on %s: no node can join, and no new client can start, until its offline keys sign a revision", date))
	} else if s.Revision.Due(now) {
		list = append(list, fmt.Sprintf("the network file expires on %s, after which nobody can join; its offline keys must sign a revision", date))
	}
	return list
}

func (r *statusReport) write(w io.Writer, now time.Time) {
	fmt.Fprintln(w, r.Verdict)
	for _, warning := range r.Warnings {
		fmt.Fprintln(w, "warning:", warning)
	}
	if r.bare {
		return
	}
	for _, member := range r.WaitsFor {
		fmt.Fprintf(w, "  waits for   %s\n", member)
	}
	if left := r.Expiry.Sub(now); left > 0 {
		fmt.Fprintf(w, "  trust       lasts another %s, unless renewed\n", span(left))
	}
	if r.Leader == r.Contact {
		fmt.Fprintln(w, "  leader      this node")
	} else if r.Leader != "" {
		fmt.Fprintf(w, "  leader      %s\n", r.Leader)
	}
	if !r.Refounded.IsZero() {
		fmt.Fprintf(w, "  refounded   at %s, so older mail may be missing\n", r.Refounded.Format(time.RFC3339))
	}
	fmt.Fprintf(w, "  network     revision %d, until %s\n", r.Revision, r.RevisionExpiry.Format(time.DateOnly))
	if !r.TicketExpiry.IsZero() {
		fmt.Fprintf(w, "  ticket      until %s\n", r.TicketExpiry.Format(time.RFC3339))
	}
	if len(r.Neighbours) > 0 {
		fmt.Fprintf(w, "  neighbours  %s\n", strings.Join(r.Neighbours, " "))
	}
	fmt.Fprintf(w, "  mail        %s stored, %d recorded and %d relayed since the start\n",
		humanize.Bytes(uint64(max(r.StoredBytes, 0))), r.Counters.Recorded, r.Counters.Relayed)
	writeRoom(w, &r.Room)
	fmt.Fprintf(w, "  contact     %s\n", r.Contact)
}

func writeRoom(w io.Writer, r *call.Room) {
	use := func(a call.Allowance) string {
		return humanize.Bytes(uint64(max(a.Used, 0))) + " of " + humanize.Bytes(uint64(max(a.Limit, 0)))
	}
	fmt.Fprintf(w, "  room        inboxes %s, outboxes %s, waiting %s\n", use(r.Inboxes), use(r.Outboxes), use(r.Waiting))
	unread := humanize.Bytes(uint64(max(r.Unread, 0)))
	if !r.FullAt.IsZero() {
		unread += ", which at this pace fills the inboxes by " + r.FullAt.Format(time.RFC3339)
	}
	if !r.IdleBefore.IsZero() {
		unread += "; mailboxes not read since " + r.IdleBefore.Format(time.RFC3339) + " take little more"
	}
	fmt.Fprintf(w, "  unread      %s\n", unread)
	if r.Remembers.IsZero() {
		fmt.Fprintln(w, "  remembers   every stream")
	} else {
		fmt.Fprintf(w, "  remembers   every stream opened since %s\n", r.Remembers.Format(time.RFC3339))
	}
}

// span writes a duration with no more precision than a person wants.
func span(d time.Duration) string {
	switch d = d.Round(time.Second); {
	case d < time.Minute:
		return d.String()
	case d < time.Hour:
		return fmt.Sprintf("%dm", d/time.Minute)
	}
	return strings.TrimSuffix(fmt.Sprintf("%dh %dm", d/time.Hour, d%time.Hour/time.Minute), " 0m")
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}
