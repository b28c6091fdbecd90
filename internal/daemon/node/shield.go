package node

import (
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"runtime/debug"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A panic is a bug, and all members have the same bugs. If it ended the process, whoever found one could end a whole section.
//
// So the turn in which the machine panics is void: its writes are undone, and nothing of it is sent. The machine is thrown away,
// and a new one is made from the store, just as after a crash. Whoever caused the panic is shut out for a while.

const (
	// A member or a neighbour is shut out for nearBar, since the bug may be one that honest nodes meet. Anyone else is for strangerBar.
	nearBar, strangerBar = time.Minute, 10 * time.Minute
	// For carefulFor after a panic for which nobody is to blame, each input has a turn of its own, so that the next can be traced.
	carefulFor = 10 * time.Minute
	// If such panics follow each other within troubleFor, the wait for the next machine doubles between the other two.
	troubleFor, minRespite, maxRespite = time.Minute, 50 * time.Millisecond, 10 * time.Second
)

// shield is a Machine that outlives the panics of another.
type shield struct {
	self quorum.PublicKey
	disk *store.Store
	log  *slog.Logger
	make func(now time.Time, wary bool) (core.Machine, error)
	near func(quorum.PublicKey) bool

	machine core.Machine // nil from a panic until retryAt
	retryAt time.Time
	wakeAt  time.Time
	inputs  []core.Input // of this turn, while it is careful

	calls    map[call.ID]bool // those that are open
	refusals []call.Reply
	standing []core.Input // the latest of each kind that a new machine must be told too

	blameless   int // panics in a row
	blamelessAt time.Time
	peers       map[quorum.PublicKey]bar
	hosts       map[quota.Host]time.Time
}

type bar struct {
	until time.Time
	// relayed says that only packets and answers are shut out. Those are passed on unopened, so their bearer may be honest.
	relayed bool
}

// start makes the first machine. A panic is no error, since it is tried again.
func (s *shield) start(now time.Time) (err error) {
	s.calls, s.peers, s.hosts = map[call.ID]bool{}, map[quorum.PublicKey]bar{}, map[quota.Host]time.Time{}
	defer s.catch(now, nil)
	s.machine, err = s.make(now, false)
	return err
}

func (s *shield) restart(now time.Time) {
	defer s.catch(now, nil)
	machine, err := s.make(now, s.blameless > 1)
	if err != nil {
		panic(err)
	}
	for _, in := range s.standing {
		machine.Step(now, in)
	}
	s.machine = machine
}

func (s *shield) careful(now time.Time) bool { return now.Sub(s.blamelessAt) < carefulFor }

// Step implements core.Machine.
func (s *shield) Step(now time.Time, in core.Input) {
	switch input := in.(type) {
	case core.Frame:
		if len(s.peers) > 0 {
			if input.Data = s.admit(now, input); len(input.Data) == 0 {
				return
			}
			in = input
		}
	case core.Call:
		switch input.Request.(type) {
		case call.More:
		case call.Hangup:
			delete(s.calls, input.ID)
		default:
			if s.machine == nil || now.Before(s.hosts[input.Host]) {
				s.refuse(input.ID)
				return
			}
			s.calls[input.ID] = true
		}
	case core.Lost, core.Reached, core.ClockSet:
	default:
		s.standing = append(slices.DeleteFunc(s.standing, func(old core.Input) bool { return reflect.TypeOf(old) == reflect.TypeOf(in) }), in)
	}
	if s.machine == nil {
		return
	}
	if s.careful(now) {
		s.inputs = append(s.inputs, in)
	}
	defer s.catch(now, in)
	s.machine.Step(now, in)
}

// admit returns what of a frame is not shut out.
func (s *shield) admit(now time.Time, frame core.Frame) []byte {
	switch b := s.peers[frame.From]; {
	case now.Before(s.hosts[frame.Host]) && !s.near(frame.From), now.Before(b.until) && !b.relayed:
		return nil
	case now.Before(b.until):
		return peer.Encode(slices.DeleteFunc(messagesOf(frame), relayed)...)
	}
	return frame.Data
}

// messagesOf returns none if the frame cannot be read, even if that is the very bug.
func messagesOf(frame core.Frame) (messages []peer.Message) {
	defer func() { _ = recover() }()
	messages, _ = peer.Decode(frame.Data)
	return messages
}

func relayed(m peer.Message) bool {
	switch m.(type) {
	case *peer.Packet, *peer.Answer:
		return true
	}
	return false
}

// Flush implements core.Machine.
func (s *shield) Flush(now time.Time) core.Effects {
	if s.machine == nil && !now.Before(s.retryAt) && s.disk.Err() == nil {
		s.restart(now)
	}
	effects := s.flush(now)
	for _, reply := range effects.Replies {
		if reply.Last {
			delete(s.calls, reply.Call)
		}
	}
	if s.machine == nil {
		effects.WakeAt = s.retryAt
	}
	effects.Replies = append(effects.Replies, s.refusals...)
	s.wakeAt, s.inputs, s.refusals = effects.WakeAt, nil, nil
	return effects
}

func (s *shield) flush(now time.Time) (effects core.Effects) {
	if s.machine == nil {
		return effects
	}
	var suspect core.Input
	if len(s.inputs) == 1 && (s.wakeAt.IsZero() || now.Before(s.wakeAt)) {
		suspect = s.inputs[0]
	}
	defer s.catch(now, suspect)
	return s.machine.Flush(now)
}

func (s *shield) refuse(id call.ID) {
	reason := fmt.Errorf("%w: it has met a bug, which its log describes", mail.ErrUnavailable)
	s.refusals = append(s.refusals, call.Reply{Call: id, Event: call.Refused{Reason: reason}, Last: true})
}

// catch is deferred, and voids the turn if there is a panic.
func (s *shield) catch(now time.Time, suspect core.Input) {
	cause := recover()
	if cause == nil {
		return
	}
	s.machine, s.retryAt, s.inputs = nil, now, nil
	// A store that has failed answers reads with nothing, which the machine may take for its own bug. The disk's error says more.
	if s.disk.Err() != nil {
		return
	}
	s.disk.Abandon()
	for id := range s.calls {
		s.refuse(id)
	}
	clear(s.calls)
	culprit := s.blame(now, suspect)
	if culprit == "" {
		if now.Sub(s.blamelessAt) > troubleFor {
			s.blameless = 0
		}
		s.retryAt = now.Add(min(minRespite<<min(s.blameless, 10), maxRespite))
		s.blameless, s.blamelessAt = s.blameless+1, now
	}
	s.log.Error("the protocol met a bug, so the node starts again from its disk: please report this",
		"panic", cause, "shut out", culprit, "waits", s.retryAt.Sub(now), "stack", string(debug.Stack()))
}

// blame shuts out whoever an input came from, and says who that is. It is empty if there is nobody.
func (s *shield) blame(now time.Time, in core.Input) string {
	maps.DeleteFunc(s.peers, func(_ quorum.PublicKey, b bar) bool { return b.until.Before(now) })
	maps.DeleteFunc(s.hosts, func(_ quota.Host, until time.Time) bool { return until.Before(now) })
	switch in := in.(type) {
	case core.Frame:
		if in.From == s.self {
			return ""
		}
		if s.near(in.From) {
			s.peers[in.From] = bar{now.Add(nearBar), slices.ContainsFunc(messagesOf(in), relayed)}
		} else if s.peers[in.From] = (bar{until: now.Add(strangerBar)}); !in.Host.Local() {
			s.hosts[in.Host] = now.Add(strangerBar) // since keys cost nothing
		}
		return in.From.String()
	case core.Call:
		if !in.Host.Local() {
			s.hosts[in.Host] = now.Add(strangerBar)
		}
		return in.Host.Address() // its own machine may be a proxy for everyone, who must not be able to make the node wait
	}
	return ""
}
