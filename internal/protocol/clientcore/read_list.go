package clientcore

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An acknowledgement proves itself, so one member that lags or lies is enough to have mail dropped by an old list of
// devices. A listed reader therefore signs for a letter only once a quorum, asked after the application was done with
// that letter, has taken the reader's list for the section's. That quorum shares an honest member with the signers of
// any earlier addition's receipt. See journal/device-cursors.md.

// listCheck is the one question about that which an inbox has under way.
type listCheck struct {
	asking  bool
	next    map[mail.Stream]mail.Position // for the next question
	waiting []waiter
	resumes time.Time // the end of the enrolment's last pause
}

// signable returns how far a stream's acknowledgement may be signed.
func (in *inbox) signable(stream mail.Stream) mail.Position {
	at := in.cursors[stream]
	if in.identity.Acking == AsListed {
		return at.checked
	}
	return at.done()
}

// whenSignable goes on once all that has been acknowledged so far in some streams may be signed, or with the reason
// why it may not.
func (in *inbox) whenSignable(sc *scope, streams []mail.Stream, then func(error)) {
	wanted := make([]mail.Position, len(streams))
	for i, stream := range streams {
		wanted[i] = in.cursors[stream].done()
	}
	in.awaitSignable(sc, streams, wanted, then)
}

func (in *inbox) awaitSignable(sc *scope, streams []mail.Stream, wanted []mail.Position, then func(error)) {
	in.whenPlaced(sc, func(err error) {
		ready := true
		for i, stream := range streams {
			if in.signable(stream).Number < wanted[i].Number {
				ready, in.list.next[stream] = false, in.cursors[stream].done()
			}
		}
		if ready || err != nil {
			then(err)
			return
		}
		again := func(error) { in.awaitSignable(sc, streams, wanted, then) }
		in.list.waiting = append(in.list.waiting, waiter{scope: sc, then: again})
		if !in.list.asking {
			in.checkList()
		}
	})
}

func (in *inbox) checkList() {
	positions, device := in.list.next, in.identity.Device
	in.list.asking, in.list.next = true, map[mail.Stream]mail.Position{}
	in.askAboutDevice(&in.scope, device, true, func(err error) {
		if err == nil {
			for stream, position := range positions {
				at := in.cursors[stream]
				at.checked = position
				in.cursors[stream] = at
			}
		}
		in.doubt(device, err)
		in.m.release(in.list.waiting, nil)
		in.list.asking, in.list.waiting = false, nil
	})
}

// errContested says that some members have granted a mailbox to a device, and too many have not. No rival need have a
// quorum either. It matches mail.ErrDevices.
var errContested = fmt.Errorf("%w: first readers have divided the members", mail.ErrDevices)

// askAboutDevice goes on once a quorum takes a device for one of the identity's, or with mail.ErrDevices if an honest
// member does not. With claims, a mailbox that has no list is granted to that device alone.
func (in *inbox) askAboutDevice(sc *scope, device mail.Device, claims bool, then func(error)) {
	var c *quorumRead
	c = in.askAsDevice(sc, call.Question{Box: mail.Inbox, Device: device, Claims: claims}, func(roster quorum.Roster) tally {
		agreeing := map[quorum.PublicKey]bool{}
		return func(from quorum.PublicKey, _ *call.Word) bool {
			agreeing[from] = true
			return len(agreeing) >= roster.Quorum()
		}
	}, func(err error) {
		for _, word := range c.heard.words {
			if err != nil && claims && !word.Past.Own {
				err = errContested
			}
		}
		then(err)
	})
}

// askAsDevice is a quorum read whose answer depends on the question's device. For a listed reader it leaves out the
// members that do not take that device, and ends with mail.ErrDevices once an honest one is among those.
func (in *inbox) askAsDevice(
	sc *scope, q call.Question, newTally func(quorum.Roster) tally, then func(error),
) *quorumRead {
	var refusal error
	return in.m.quorumRead(sc, in.identity, q, func(roster quorum.Roster) tally {
		count, refusing := newTally(roster), map[quorum.PublicKey]bool{}
		return func(from quorum.PublicKey, word *call.Word) bool {
			if !word.Past.Own || in.identity.Acking != AsListed {
				delete(refusing, from)
				return count(from, word)
			}
			refusing[from] = true
			if len(refusing) >= roster.Witnesses() {
				refusal = mail.ErrDevices
			}
			return refusal != nil
		}
	}, func() { then(refusal) })
}
