package space

import (
	"github.com/lanternet/lanternet/internal/stream"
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

// RuleIn returns the rule that a rule's inbox holds, and its message. That is nil if there is none.
func RuleIn(ledger *stream.Ledger, e *stream.Entry) (*mail.Message, mail.Rule) {
	if e.Bytes == int64(stream.Size(&mail.Message{Payload: mail.Rule{}.Payload()})) { // nothing larger need be read
		for _, m := range ledger.First(e, 0, 1, 1) {
			if rule, ok := mail.ParseRule(m.Payload); ok {
				return &m, rule
			}
		}
	}
	return nil, mail.Rule{}
}

func (a *Accounts) noteRule(e *stream.Entry) {
	slot := e.Slot()
	if old, ok := a.rules.held[slot]; ok {
		a.rules.count(old, -1)
		delete(a.rules.held, slot)
	}
	if m, said := RuleIn(a.ledger, e); m != nil {
		now := rule{nameOf(a, pair{said.Sender, e.Stream.Recipient}), said.Block}
		a.rules.held[slot] = now
		a.rules.count(now, 1)
	}
}

func (r *rules) count(one rule, more int) {
	if one.block {
		add(r.blocks, one.about, more)
	} else {
		add(r.allows, one.about, more)
	}
}
