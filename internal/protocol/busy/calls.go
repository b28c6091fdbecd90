package busy

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// Calls is the open calls that have asked for the word, and have yet to be given it.
type Calls map[call.ID]bool

// Tell returns a turn's replies with the word added for each such call, if there is a word. It rides on a Waiting where
// the turn has one, and otherwise goes ahead of the call's other replies.
// A call that ends gets the word only if it is refused for overload, since load explains no other refusal.
func (c Calls) Tell(word *mail.Busy, replies []call.Reply) []call.Reply {
	for i, reply := range replies {
		waiting, waits := reply.Event.(call.Waiting)
		refused, _ := reply.Event.(call.Refused)
		switch {
		case waits && word != nil && c[reply.Call]:
			waiting.Busy = word
			replies[i].Event = waiting
			delete(c, reply.Call)
		case reply.Last && (word == nil || !errors.Is(refused.Reason, mail.ErrOverloaded)):
			delete(c, reply.Call)
		}
	}
	if word == nil || len(c) == 0 {
		return replies
	}
	told := make([]call.Reply, 0, len(c)+len(replies))
	for _, id := range slices.Sorted(maps.Keys(c)) {
		told = append(told, call.Reply{Call: id, Event: call.Waiting{Busy: word}})
	}
	clear(c)
	return append(told, replies...)
}
