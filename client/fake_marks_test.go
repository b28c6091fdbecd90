package client_test

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// marks gathers the words of some members, or of all that are there.
func (n *node) marks(r call.Marks, from ...*node) call.Event {
	if !n.serves(mail.AddressOf(r.Asker)) {
		return call.Refused{Reason: mail.ErrElsewhere}
	}
	if len(r.Acks) > 0 && !n.current(mail.AddressOf(r.Asker), r.Device) {
		return call.Refused{Reason: mail.ErrDevices}
	}
	var marked call.Marked
	own, _ := n.seat()
	for _, m := range n.chain.Census(own).Members {
		member := n.node(m.API)
		if member.dead || member.frozen || from != nil && !slices.Contains(from, member) {
			continue
		}
		answer := call.Answer{Word: member.word(r)}
		if member.says != nil && !member.says(&answer.Word) {
			continue
		}
		answer.Serving = own.Ref
		answer.Signers = []call.Signer{{Key: m.Key, Signature: n.chain.Network.Sign(n.chain.Secret(m.Key), answer.Digest(n.chain.Network, r.Asked(n.chain.Network)))}}
		marked.Answers = append(marked.Answers, answer)
	}
	return marked
}

// gathering is the conduct of a member that passes on only some members' words.
func (n *node) gathering(from ...*node) conduct {
	return func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
		r, ok := request.(call.Marks)
		if !ok {
			honest(request, emit)
			return
		}
		var event call.Event
		n.do(func() { event = n.marks(r, from...) })
		emit(event)
	}
}

func (n *node) word(r call.Marks) (answer call.Word) {
	if n.pastHorizon && len(r.Acks) > 0 {
		return call.Word{Heads: r.Reached, Acknowledged: r.Reached}
	}
	for i, reached := range r.Reached {
		b := cmp.Or(n.boxes[r.Streams[i]], new(box))
		answer.Heads = append(answer.Heads, min(reached, call.Number(len(b.messages))))
	}
	if _ = n.takeAcks(r.Acks); r.Box == mail.Inbox {
		place := n.place(mail.AddressOf(r.Asker), r.Device)
		answer.Past.Own = !n.takesDevice(&r.Question)
		answer.Acknowledged, answer.Dropped = make([]call.Number, len(r.Streams)), make([]call.Number, len(r.Streams))
		others, rules := n.others(), n.ruleBoxes()
		for _, asked := range r.Streams {
			answer.Others = append(answer.Others, others(asked))
			if r.Rules {
				answer.Standings = append(answer.Standings, standingBy(rules, asked))
			}
		}
		for s, b := range n.boxes {
			if s.IsRule() || s.Recipient != mail.AddressOf(r.Asker) {
				continue
			}
			number := call.Number(b.acknowledged(place))
			answer.AllDropped += number
			answer.Unread = answer.Unread || int(number) < b.delivered
			if number > 0 {
				answer.Untouched = max(answer.Untouched, call.Number(s.Serial())+1)
			}
			for i, asked := range r.Streams {
				if asked == s {
					answer.Acknowledged[i] = number
				}
				if asked.Sender == s.Sender {
					answer.Dropped[i] += number
				}
			}
		}
		return answer
	}
	if r.ChecksRank() {
		for s, b := range n.boxes {
			if s.Sender != r.Asker || s.Recipient != r.Streams[0].Recipient || len(b.messages) == 0 {
				continue
			}
			if b.announced = b.announced.Join(r.Announces); b.top().Rank > r.Floor {
				answer.Past.Top = answer.Past.Top.Join(b.top())
			}
		}
		return answer
	}
	if r.Floor > 0 {
		answer.Sent = n.sent(r.Asker)
	}
	if len(r.Streams) == 0 {
		return answer
	}
	asked, after, past := r.Streams[0], int(r.Reached[0]), &answer.Past
	for s, b := range n.boxes {
		if s.Sender != asked.Sender || s.Recipient != asked.Recipient {
			continue
		}
		if s == asked {
			past.Own = b.delivered > after
		}
		if b.delivered > 0 {
			past.Top = past.Top.Join(b.top())
		}
		if b.delivered < len(b.messages) && (s != asked || !past.Own && len(b.messages) > after) {
			answer.Pending = append(answer.Pending, call.Span{Nonce: s.Nonce, Released: uint64(b.delivered), Head: uint64(len(b.messages))})
		}
	}
	return answer
}

func (b *box) top() (top mail.SignedRank) {
	for i, m := range b.messages {
		top = top.Join(mail.SignedRank{Rank: m.Rank, Hash: b.positions[i].Hash, Signature: m.Signature})
	}
	return top.Join(b.announced).Join(b.lift.SignedRank)
}

// isAnnounced reports whether a rank has come as an announcement, which even a member that is behind stores.
func (w *world) isAnnounced(rank mail.SignedRank) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(w.boxes)), func(b *box) bool { return b.announced == rank })
}

// refutes reports whether a quorum's voters would refuse a message for its guess.
func (w *world) refutes(m *mail.Message) bool {
	own := w.boxes[m.Stream]
	if own != nil && m.Number() <= uint64(len(own.messages)) {
		return false
	}
	if mail.IsRaised(m.Rank) && own != nil && own.lift.Rank < m.Rank {
		return w.others()(m.Stream) != 0
	}
	if !mail.IsGuess(m.Rank) {
		return false
	}
	for other, b := range w.boxes {
		sibling := other != m.Stream && other.Sender == m.Stream.Sender && other.Recipient == m.Stream.Recipient
		overtakes := m.Number() == 1 && b.delivered < len(b.messages)
		if sibling && (overtakes || b.top().Rank+mail.RankMargin > m.Rank) {
			return true
		}
	}
	return false
}

func (n *node) sent(sender quorum.PublicKey) *call.Sent {
	sent := new(call.Sent)
	for s, b := range n.boxes {
		if s.Sender != sender {
			continue
		}
		sent.Top = sent.Top.Join(b.top())
		if b.delivered < len(b.messages) {
			sent.Awaited = append(sent.Awaited, s.Recipient)
		}
	}
	return sent
}

// others returns a function that sums up the streams beside one, if any of them is unread.
// The function holds until the boxes change.
func (w *world) others() func(mail.Stream) call.Number {
	type tally struct {
		sum    uint64
		unread int
	}
	tallyOf := func(s mail.Stream, b *box) tally {
		own := tally{sum: stream.Share(&s, uint64(b.delivered))}
		if int(b.released()) < b.delivered {
			own.unread = 1
		}
		return own
	}
	pairOf := func(s mail.Stream) mail.Stream { return mail.Stream{Sender: s.Sender, Recipient: s.Recipient} }
	pairs := make(map[mail.Stream]tally)
	for s, b := range w.boxes {
		all, own := pairs[pairOf(s)], tallyOf(s, b)
		pairs[pairOf(s)] = tally{all.sum ^ own.sum, all.unread + own.unread}
	}
	return func(asked mail.Stream) call.Number {
		all, own := pairs[pairOf(asked)], tally{}
		if b, ok := w.boxes[asked]; ok {
			own = tallyOf(asked, b)
		}
		if all.unread == own.unread {
			return 0
		}
		return call.Number(all.sum ^ own.sum)
	}
}
