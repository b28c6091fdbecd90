package trust

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A stale verifier never asks the anchors. It gets their word with the leap, from the section that it asks about or
// from a fellow that has leapt. That section asks the anchors for its key's inclusions when it first needs them, and
// hands them to all its members. So the anchors get a few questions from a section every few minutes, however many
// verifiers ask that section. The same word goes with the links that mail brings, so that mail waits for no trail.

const (
	// renewInclusions is the longest that inclusions are used before new ones are asked for.
	renewInclusions = chain.RootLifetime / 2
	// retryInclusions spaces the questions while too few anchors answer.
	retryInclusions = 10 * time.Second
	// inclusionTimeouts is the longest that the anchors are awaited, in timeouts.
	inclusionTimeouts = 8
	// maxAwaiting bounds the questions that wait for the anchors. Each may yet cost a walk, for which nobody is charged.
	maxAwaiting = 128
)

// anchorState is how far an anchor that is awaited has come with a question.
type anchorState uint8

const (
	unheard  anchorState = iota
	fetching             // the key
)

// Inclusions holds the anchors' word for the key of the node's own section.
type Inclusions struct {
	view
	key  chain.Ref
	held []chain.Inclusion // checked, and one at most by each anchor
	// draft collects the anchors' signatures of a checkpoint for the key. It is nil until the node has asked for them.
	draft *checkpointDraft

	used    time.Time                        // when the node, as leader, last wrote to a distant section
	renewed time.Time                        // when the anchors were last asked, or a fellow's inclusions came
	awaited map[quorum.PublicKey]anchorState // by the anchors' node keys
	timer   env.Timer
	// silent says that the last question brought too few inclusions in time, and that too few have come since.
	// Nobody waits for the anchors then.
	silent  bool
	waiters env.Waitlist
}

// of returns the inclusions that are held for a key.
func (in *Inclusions) of(key chain.Ref) []chain.Inclusion {
	if key != in.key {
		return nil
	}
	return in.held
}

// sufficient reports whether enough inclusions are held for the section's key.
func (in *Inclusions) sufficient() bool {
	return in.env.Net.Sufficient(in.env.Now, in.of(in.atlas.Own().Ref)) != nil
}

func (in *Inclusions) turnTo(key chain.Ref) {
	if key != in.key {
		in.key, in.held, in.draft, in.renewed = key, nil, nil, time.Time{}
	}
}

// renew asks the anchors about the section's key, unless that has been done lately.
func (in *Inclusions) renew() { in.renewAfter(renewInclusions) }

// renewAfter is renew for a caller that needs younger roots.
func (in *Inclusions) renewAfter(use time.Duration) {
	in.turnTo(in.atlas.Own().Ref)
	pause := retryInclusions
	if in.word(in.key) != nil {
		pause = min(max(use, retryInclusions), renewInclusions)
	}
	if in.env.Now.Sub(in.renewed) < pause {
		return
	}
	in.renewed, in.awaited = in.env.Now, map[quorum.PublicKey]anchorState{}
	in.draft = newCheckpointDraft(in.env.Net, in.key)
	for _, anchor := range in.env.Net.Latest().Contacts() {
		in.awaited[anchor.Key] = unheard
		in.env.Send(anchor, &peer.AskInclusion{For: in.key})
	}
	if !in.timer.Running() { // or handovers could keep the waiters for ever
		in.env.Set(&in.timer, in.env.Timeout(), func() { in.timedOut(1) })
	}
}

// checkpoint returns one for a key, to be sent in place of a trail, or nil. Nobody waits for it.
func (in *Inclusions) checkpoint(key chain.Ref) *chain.Checkpoint {
	checkpoint := in.atlas.CheckpointFor(key)
	if checkpoint == nil && key == in.atlas.Own().Ref && in.relay.Leads() {
		in.renew()
	}
	return checkpoint
}

// keepAtHand notes that the node has sent a certificate or a receipt to a distant section, which may lack the next key.
// Only the leader asks the anchors. After an outage every member sends mail, and each would hand round its own answers.
func (in *Inclusions) keepAtHand() {
	if in.relay.Leads() {
		in.used = in.env.Now
		in.renewAfter(in.env.Net.Params.Grace / 2) // With rootAge, that keeps the roots Recent.
	}
}

// handedOver asks the anchors about the section's new key at once, if this node is likely to send mail under it.
func (in *Inclusions) handedOver() {
	if in.env.Now.Sub(in.used) < renewInclusions {
		in.renew()
	}
}

// word returns the anchors' word for a key, to go with its links, or nil.
func (in *Inclusions) word(key chain.Ref) *peer.Word {
	inclusions, checkpoint := in.env.Net.Sufficient(in.env.Now, in.of(key)), in.atlas.CheckpointFor(key)
	if inclusions == nil || checkpoint == nil {
		return nil
	}
	return &peer.Word{Checkpoint: *checkpoint, Inclusions: inclusions}
}

// heldBy reports whether an anchor has shown that it has a key on its disk.
func (in *Inclusions) heldBy(anchor chain.Anchor, key chain.Ref) bool {
	return slices.ContainsFunc(in.of(key), func(held chain.Inclusion) bool { return held.Key == anchor.Signer })
}

// timedOut stops awaiting the anchors that have said nothing, unless the machine is loaded. An answer is then more
// likely late than lost, and the walks that would follow are what the machine can least afford.
func (in *Inclusions) timedOut(times int) {
	switch {
	case times == inclusionTimeouts:
		in.awaited = nil
	case !in.env.Loaded() && !in.overloaded():
		maps.DeleteFunc(in.awaited, func(_ quorum.PublicKey, state anchorState) bool { return state == unheard })
	}
	in.env.Set(&in.timer, in.env.Timeout(), func() { in.timedOut(times + 1) })
	in.review()
}

// Lost stops awaiting a peer that cannot be reached, if it is an anchor.
func (in *Inclusions) Lost(node quorum.PublicKey) {
	if _, awaited := in.awaited[node]; awaited {
		delete(in.awaited, node)
		in.review()
	}
}

// review ends the question if no answer that may yet come could help, and lets the waiters look again.
func (in *Inclusions) review() {
	if len(in.awaited) == 0 || len(in.awaited)+len(in.held) < in.env.Net.Latest().Threshold {
		in.env.Stop(&in.timer)
		in.awaited, in.silent = nil, !in.sufficient()
	}
	in.env.Resume(&in.waiters)
}

// expected reports whether further inclusions are worth waiting for.
func (in *Inclusions) expected() bool { return len(in.awaited) > 0 && !in.silent }

// await runs then when the next inclusion comes, or when no more are expected. It reports false if too many wait.
func (in *Inclusions) await(then func()) bool {
	if in.waiters.Len() == maxAwaiting {
		return false
	}
	in.env.Wait(&in.waiters, then)
	return true
}

// Included takes an anchor's answer, and hands the inclusions round once there are enough.
func (in *Inclusions) Included(from quorum.PublicKey, m *peer.Included) {
	own := in.atlas.Own()
	anchor, listed := in.env.Net.Latest().AnchorAt(from)
	if !listed || m.For != own.Ref {
		return
	}
	if m.Inclusion == nil {
		if _, awaited := in.awaited[from]; awaited {
			in.awaited[from] = fetching
		}
		return
	}
	in.turnTo(own.Ref)
	if in.draft != nil && in.atlas.CheckpointFor(own.Ref) == nil {
		in.atlas.OfferCheckpoint(own.Trusted, in.draft.add(from, m.Signature))
	}
	_, asked := in.awaited[from]
	handRound := in.env.SendAll
	if in.sufficient() && in.env.Now.Sub(in.used) < renewInclusions {
		handRound = in.env.Mention // A renewal for mail comes long before any member would ask for itself.
	}
	news := m.Inclusion.Key == anchor.Signer && in.keep(*m.Inclusion)
	if news && in.sufficient() {
		in.silent = false
	}
	if !asked {
		return // A late answer counts, but an anchor must not keep the node handing round its latest.
	}
	if news && in.sufficient() {
		shared := &peer.Inclusions{For: in.key, Inclusions: slices.Clone(in.held), Checkpoint: in.atlas.CheckpointFor(in.key)}
		handRound(own.Members, shared)
	}
	delete(in.awaited, from)
	in.review()
}

// Shared takes the inclusions that a fellow member hands round.
func (in *Inclusions) Shared(from quorum.PublicKey, m *peer.Inclusions) {
	own := in.atlas.Own()
	if m.For != own.Ref || !own.Roster.Has(from) || len(m.Inclusions) > len(in.env.Net.Latest().Anchors) {
		return
	}
	in.turnTo(own.Ref)
	in.atlas.OfferCheckpoint(own.Trusted, m.Checkpoint)
	news := false
	for _, inclusion := range m.Inclusions {
		news = in.keep(inclusion) || news
	}
	if news && in.sufficient() {
		in.renewed, in.silent = in.env.Now, false
		in.env.Resume(&in.waiters)
	}
}

// keep checks an inclusion, and keeps it if it is the latest of some anchor's.
func (in *Inclusions) keep(inclusion chain.Inclusion) (news bool) {
	if !inclusion.Current(in.env.Net, in.env.Now) || !in.env.Net.Latest().Signers().Has(inclusion.Key) {
		return false
	}
	i := slices.IndexFunc(in.held, func(old chain.Inclusion) bool { return old.Key == inclusion.Key })
	if i >= 0 && !in.held[i].Time.Before(inclusion.Time) {
		return false
	}
	if !inclusion.Includes(in.env.Net, in.key) {
		in.env.Reject("inclusion", chain.ErrInvalid)
		return false
	}
	in.held = append(slices.DeleteFunc(in.held, func(old chain.Inclusion) bool {
		return old.Key == inclusion.Key || !old.Current(in.env.Net, in.env.Now)
	}), inclusion)
	return true
}
