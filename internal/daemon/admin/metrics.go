package admin

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// collector reads the node afresh for each scrape, so metrics cost nothing in between.
// No metric has a label for a section or a peer: there are thousands of those.
type collector struct{ node Node }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	status, err := inspect(context.Background(), c.node)
	if err == nil && status.Bare() {
		err = errors.New(summary(&status))
	}
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	out := sink(metrics)
	out.state(&status)
	out.room(&status.Room)
	out.counters(&status.Counters)
	out.traffic(c.node.Traffic())
	out.flag("over_bandwidth", "1 while traffic is over the cap, and new messages are turned away.", c.node.OverBandwidth())
}

type sink chan<- prometheus.Metric

func (out sink) gauge(name, help string, value float64) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("lanternet_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (out sink) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	out.gauge(name, help, value)
}

func (out sink) counter(name, help string, value uint64) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("lanternet_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
}

func (out sink) state(s *call.Status) {
	stage := prometheus.NewDesc("lanternet_stage", "1 for the stage that the node is in.", []string{"stage"}, nil)
	out <- prometheus.MustNewConstMetric(stage, prometheus.GaugeValue, 1, string(s.Stage))
	out.flag("ready", "1 if the node has its place, has caught up, and hears a quorum.", s.Ready())
	out.gauge("key_expiry_seconds", "Time until the section's key expires.", time.Until(s.Expiry).Seconds())
	out.gauge("key_generation", "Generation of the section's key.", float64(s.Ref.Generation))
	out.gauge("section_members", "Members of the node's section.", float64(len(s.Census.Members)))
	out.gauge("section_members_up", "Those that answer the node, itself included.", float64(s.Headcount().Up))
	out.gauge("section_quorum", "How many of them it takes to sign.", float64(s.Headcount().Needed))
	out.gauge("section_reserves", "Nodes that wait for a seat in it.", float64(len(s.Census.Reserves)))
	out.gauge("forks", "Keys known to have certified two successors.", float64(len(s.Forks)))
	out.gauge("revision", "Number of the latest revision of the network file.", float64(s.Revision.Number))
	out.gauge("revision_expiry_seconds", "Time until that expires, after which nobody can join.", time.Until(s.Revision.Expires).Seconds())
	out.flag("too_old", "1 if the network file demands a later wire format of those who join.", s.Revision.Excludes(s.Wire))
	out.gauge("rival_revisions", "Numbers with which the offline keys are known to have signed two revisions.", float64(len(s.RivalRevisions)))
	out.gauge("held_messages", "Messages in outboxes that have no receipt yet.", float64(s.Held))
	out.gauge("held_oldest_seconds", "Age of the oldest of those.", s.OldestHeld.Seconds())
	out.gauge("lag_seconds", "How long work waits for a CPU, here or at the median voter.", s.Lag.Seconds())
	out.gauge("stored_bytes", "Size of the messages on disk.", float64(s.Bytes))
	out.gauge("stored_boxes", "Outboxes and inboxes on disk, with or without messages.", float64(s.Boxes))
}

func (out sink) room(r *call.Room) {
	label := []string{"allowance"}
	used := prometheus.NewDesc("lanternet_allowance_used_bytes", "Use of one part of the disk.", label, nil)
	limit := prometheus.NewDesc("lanternet_allowance_limit_bytes", "Use from which some mail is refused.", label, nil)
	for name, a := range map[string]call.Allowance{"inboxes": r.Inboxes, "outboxes": r.Outboxes, "waiting": r.Waiting} {
		out <- prometheus.MustNewConstMetric(used, prometheus.GaugeValue, float64(a.Used), name)
		out <- prometheus.MustNewConstMetric(limit, prometheus.GaugeValue, float64(a.Limit), name)
	}
	remembers := math.Inf(1)
	if !r.Remembers.IsZero() {
		remembers = time.Since(r.Remembers).Seconds()
	}
	out.gauge("remembers_seconds", "How far back the section has forgotten no stream.", remembers)
	full := math.Inf(1)
	if !r.FullAt.IsZero() {
		full = max(time.Until(r.FullAt).Seconds(), 0)
	}
	out.gauge("unread_bytes", "The part of the inboxes that only readers can free.", float64(r.Unread))
	out.gauge("full_in_seconds", "How soon unread mail fills the inboxes, at its pace of the last day or two.", full)
	out.flag("idle_mailboxes_refused", "1 while mailboxes that nobody reads have less room.", !r.IdleBefore.IsZero())
	out.flag("no_room", "1 while the node or its section refuses some mail for lack of room.", r.Refusal != "")
}

func (out sink) counters(c *call.Counters) {
	out.counter("accepted", "Messages from this node's clients that were certified.", c.Accepted)
	out.counter("delivered", "Messages from this node's clients that got their receipts.", c.Delivered)
	out.counter("refused", "Messages from this node's clients that were refused.", c.Refused)
	out.counter("recorded", "Messages appended to inboxes.", c.Recorded)
	out.counter("rounds", "Quorum rounds that this node coordinated.", c.Rounds)
	out.counter("joint_rounds", "Those that ended in one joint signature.", c.JointRounds)
	out.counter("hedges", "Those that had to ask further members.", c.Hedges)
	out.counter("relayed", "Delivery attempts relayed towards another section.", c.Relayed)
	out.counter("forwarded", "Clients' calls passed to the section's leader.", c.Forwarded)
	out.counter("deferred", "Clients' calls that were told to wait.", c.Deferred)
	out.counter("leaders_passed_over", "Times that this node demoted a leader.", c.LeadersPassedOver)
	out.counter("retries", "Deliveries tried again.", c.Retries)
	out.counter("takeovers", "Deliveries taken over from a quiet member.", c.Takeovers)
	out.counter("proofs", "Proofs received that were not empty.", c.Proofs)
	out.counter("proof_bytes", "Size of those proofs.", c.ProofBytes)
	out.counter("links", "Links in those proofs.", c.Links)
	out.counter("repeated_links", "Links received that were already accepted.", c.RepeatedLinks)
	out.counter("handovers", "Changes of the section's key.", c.Handovers)
	out.counter("splits", "Splits of the node's section.", c.Splits)
	out.counter("merges", "Merges of the node's section.", c.Merges)
	out.counter("rejected", "Invalid data from peers.", c.Rejected)
	out.counter("rivals", "Prefixes whose accepted key a refused branch has stepped over.", c.Rivals)
}

func (out sink) traffic(t transport.Stats) {
	out.counter("peer_received_bytes", "Traffic from peers.", t.Received)
	out.counter("peer_sent_bytes", "Traffic to peers.", t.Sent)
	out.counter("peer_dropped_frames", "Frames dropped because a peer's queue was full.", t.Dropped)
	out.gauge("peer_connections", "Open connections to peers.", float64(t.Connections))
	out.gauge("peer_queued_bytes", "Frames that wait for slow peers.", float64(t.Queued))
}
