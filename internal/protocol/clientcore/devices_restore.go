package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A restore of a section can lose a list of keys, and so undo a removal. Each client of the identity therefore keeps the
// latest list that it has seen, as its owner has signed it, and sends that again if the section has lost it. That is
// safe whatever the section holds, since a further list never brings a device back.

// keyKeeper does that for one task.
type keyKeeper struct{ mailbox }

// fetch goes on with the rules about devices, once they have any list that this client can give back.
func (k keyKeeper) fetch(then func(listing)) {
	request := call.List{Devices: true}
	finish := func(agreed listing) {
		k.remember(agreed)
		then(agreed)
	}
	k.agreeOn(request, func(agreed listing) {
		rule := k.m.keyRules[k.identity]
		if rule == nil || !isLost(mail.ParseKeyList(rule), agreed.keyLists()) {
			finish(agreed)
			return
		}
		k.m.log.Warn("the section has lost a change of devices, which is sent again")
		k.sendSigned(Signed{Message: *rule, Position: rule.Position(k.m.network)}, nil, func(err error) {
			if err != nil {
				k.m.log.Warn("a removed device may be listed again", "reason", err)
			}
			k.agreeOn(request, finish)
		})
	})
}

// isLost reports whether a list is later than all that a section holds, or removes one of their devices.
func isLost(known *mail.KeyList, held mail.KeyLists) bool {
	if len(held) == 0 || held[0].Number < known.Number {
		return true
	}
	return len(append(slices.Clone(held), known).Devices()) < len(held.Devices())
}

// remember keeps the latest list, unless a rival has removed one of its devices.
func (k keyKeeper) remember(agreed listing) {
	lists := agreed.keyLists()
	if len(lists) == 0 || len(lists.Devices()) < len(lists[0].Devices) {
		return
	}
	if known := k.m.keyRules[k.identity]; known != nil && mail.ParseKeyList(known).Lock == lists[0].Lock {
		return
	}
	var spellings []string
	for e := range agreed {
		if e.keys != "" && mail.ParseKeyList(e.keyRule()).Lock == lists[0].Lock {
			spellings = append(spellings, e.keys)
		}
	}
	latest := entry{keys: slices.Min(spellings)}
	if rule := latest.keyRule(); rule.Number() == 1 {
		k.m.keyRules[k.identity] = rule
		k.m.save(k.identity, []byte{tableKeys}, []byte(latest.keys))
	}
}

func restoreKeyRule(m *Machine, id *Identity, r Record) error {
	rule := new(mail.Message)
	if wire.Decode(r.Value, rule) != nil || mail.ParseKeyList(rule) == nil {
		return wire.ErrMalformed
	}
	m.keyRules[id] = rule
	return nil
}
