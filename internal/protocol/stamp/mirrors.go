package stamp

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// mirrors is all that a node holds for sole anchors: a mirror of each one's log, and the archive.
// There are several while a sole anchor and its successor overlap.
type mirrors struct {
	env     *env.Env
	archive *archive
	closer  *closer
	all     []*mirror
	timer   env.Timer
}

// update has one mirror open for each sole anchor.
func (ms *mirrors) update() {
	old := ms.all
	ms.all = nil
	for _, owner := range soleAnchors(ms.env) {
		if i := slices.IndexFunc(old, func(m *mirror) bool { return m.owner == owner }); i >= 0 {
			ms.all = append(ms.all, old[i])
		} else {
			ms.all = append(ms.all, openMirror(ms.env, owner))
		}
	}
}

// remind reports unasked. An anchor that has lost its disk may come back in another section, and not know whom to ask.
func (ms *mirrors) remind() {
	ms.update()
	for _, m := range ms.all {
		if m.segments > 0 && !m.relieved {
			m.report(len(ms.archive.held()))
			ms.env.Set(&ms.timer, syncEvery, ms.remind)
		}
	}
}

// polled notes the size of a log that its anchor has named.
func (ms *mirrors) polled(m *mirror, size int64) {
	switch {
	case m.phase == unasked:
		m.phase, m.goal = catchingUp, size
	case ms.behind(m):
		m.goal = min(m.goal, size)
	default:
		m.phase = caughtUp
	}
}

func (ms *mirrors) behind(m *mirror) bool {
	return m.phase == catchingUp && (m.head.Size < m.goal || ms.archive.fetching())
}

// lack reports whether the node has yet to copy what the anchor of its section had when the node started.
func (ms *mirrors) lack() bool {
	return slices.ContainsFunc(ms.all, func(m *mirror) bool { return ms.behind(m) && ms.archive.section.Lists(m.owner.Key) })
}

// receive takes a sole anchor's message, and reports whether the sender is one.
func (ms *mirrors) receive(from quorum.PublicKey, message peer.Message) bool {
	i := slices.IndexFunc(ms.all, func(m *mirror) bool { return m.owner.Key == from })
	if i < 0 {
		return false
	}
	m := ms.all[i]
	answer := false
	switch message := message.(type) {
	case *peer.LogSegment:
		answer = m.take(message)
		if len(message.Stamps) == 0 {
			ms.polled(m, message.Head.Size)
			ms.closer.ask(m.owner.Contact)
			ms.archive.sync([]chain.Contact{m.owner.Contact})
		}
	case *peer.MirrorChecked:
		answer = m.checked(message)
	}
	if answer {
		m.report(len(ms.archive.held()))
	}
	if m.segments > 0 && !ms.timer.Running() {
		ms.env.Set(&ms.timer, syncEvery, ms.remind)
	}
	return true
}
