package check

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Gaps are the messages that lack a receipt or were not read. A sender knows the one and a recipient the other.
// They may be on different hosts, so what became of a message is judged only once all gaps are together.
type Gaps struct {
	// Unaccepted had no answer at all. Unreceipted were accepted, and had no receipt.
	Unaccepted, Unreceipted Indexes `json:",omitempty"`
	// Missing are not in a mailbox that was read to its end. Unread were not read from a mailbox that was not.
	Missing, Unread Indexes `json:",omitempty"`
}

// Indexes are those of messages in the plan. They are written in order, as steps, which compress well.
type Indexes []int

// MarshalJSON implements json.Marshaler.
func (x Indexes) MarshalJSON() ([]byte, error) {
	steps := slices.Sorted(slices.Values(x))
	for i := len(steps) - 1; i > 0; i-- {
		steps[i] -= steps[i-1]
	}
	return json.Marshal(steps)
}

// UnmarshalJSON implements json.Unmarshaler.
func (x *Indexes) UnmarshalJSON(data []byte) error {
	var steps []int
	err := json.Unmarshal(data, &steps)
	for i := 1; i < len(steps); i++ {
		steps[i] += steps[i-1]
	}
	*x = steps
	return err
}

// Merge adds another host's gaps.
func (g *Gaps) Merge(other Gaps) {
	g.Unaccepted, g.Unreceipted = append(g.Unaccepted, other.Unaccepted...), append(g.Unreceipted, other.Unreceipted...)
	g.Missing, g.Unread = append(g.Missing, other.Missing...), append(g.Unread, other.Unread...)
}

// Judge gives each message with a gap one violation. Whole says that the gaps of all senders are there.
// Otherwise a message that is in no sender's gaps may still have had no receipt.
func (g *Gaps) Judge(whole bool) Violations {
	return g.judge(whole, func(index int) string { return fmt.Sprintf("message %d of the plan", index) })
}

func (g *Gaps) judge(whole bool, describe func(index int) string) (v Violations) {
	set := func(indexes Indexes) map[int]bool {
		members := make(map[int]bool, len(indexes))
		for _, i := range indexes {
			members[i] = true
		}
		return members
	}
	unaccepted, unreceipted, missing, unread := set(g.Unaccepted), set(g.Unreceipted), set(g.Missing), set(g.Unread)
	all := slices.Concat(g.Unaccepted, g.Unreceipted, g.Missing, g.Unread)
	slices.Sort(all)
	for _, i := range slices.Compact(all) {
		switch {
		case unaccepted[i] && (missing[i] || unread[i]):
			v.Add(Unaccepted, "never accepted: %s", describe(i))
		case unreceipted[i] && missing[i]:
			v.Add(Stuck, "accepted, and not in its mailbox: %s", describe(i))
		case unaccepted[i] || unreceipted[i]:
			v.Add(Undelivered, "no receipt reached the sender: %s", describe(i))
		case unread[i]:
			v.Add(Unverified, "it had a receipt, but its mailbox could not be read: %s", describe(i))
		case !whole:
			v.Add(Unverified, "not in its mailbox, and its sender's host may not have reported: %s", describe(i))
		default:
			v.Add(Lost, "it had a receipt, and is not in its mailbox: %s", describe(i))
		}
	}
	return v
}
