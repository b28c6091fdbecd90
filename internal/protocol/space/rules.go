package space

import (
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// rules is an index of the recipients' rules, which are kept as mail.
type rules struct {
	held           map[stream.Slot]rule
	blocks, allows map[name]int // how many there are about each pair
}

type rule struct {
	about name
	block bool
}

func newRules() rules {
	return rules{held: map[stream.Slot]rule{}, blocks: map[name]int{}, allows: map[name]int{}}
}

func isRule(e *stream.Entry) bool { return e.Box == mail.Inbox && e.Stream.IsRule() }

// largestRule is what the longest rule's message counts as.
var largestRule = int64(stream.Size(&mail.Message{}) + mail.MaxKeyList)

// RuleIn returns the message that a rule's inbox holds, or nil if it holds nothing that could be a rule.
func RuleIn(ledger *stream.Ledger, e *stream.Entry) *mail.Message {
	if e.Held() != 1 || e.Bytes > largestRule {
		return nil
	}
	if run := ledger.First(e, 0, 1, 1); len(run) > 0 {
		return &run[0]
	}
	return nil
}

func (a *Accounts) noteRule(e *stream.Entry) {
	slot := e.Slot()
	if old, ok := a.rules.held[slot]; ok {
		a.rules.count(old, -1)
		delete(a.rules.held, slot)
	}
	m := RuleIn(a.ledger, e)
	if a.noteDeviceRule(e, m); m == nil {
		return
	}
	if said, ok := mail.ParseRule(m.Payload); ok {
		now := rule{nameOf(a, pair{mail.Writer(said.Sender), e.Stream.Recipient}), said.Block}
		a.rules.held[slot] = now
		a.rules.count(now, 1)
	}
}

// Standing returns what the rules of a stream's recipient say of its sender.
func (a *Accounts) Standing(s *mail.Stream) call.Standing {
	if len(a.rules.held) == 0 {
		return call.Unruled
	}
	switch about := a.about(s); {
	case a.rules.block(about) && !s.Unlocks: // a reader takes all unlocks, and Room bounds them
		return call.BlockedSender
	case a.rules.allows[about] > 0:
		return call.AllowedSender
	}
	return call.Unruled
}

// about names the rules that hold for a stream, which are those about its identity.
func (a *Accounts) about(s *mail.Stream) name {
	return nameOf(a, pair{mail.Writer(s.From()), s.Recipient})
}

func (r *rules) block(about name) bool { return r.blocks[about] > 0 }

// Standings returns that of each stream, or nil if none has a rule.
func (a *Accounts) Standings(streams []mail.Stream) (standings []call.Standing) {
	for i := range streams {
		if standing := a.Standing(&streams[i]); standing != call.Unruled {
			if standings == nil {
				standings = make([]call.Standing, len(streams))
			}
			standings[i] = standing
		}
	}
	return standings
}

func (r *rules) count(one rule, more int) {
	if one.block {
		add(r.blocks, one.about, more)
	} else {
		add(r.allows, one.about, more)
	}
}
