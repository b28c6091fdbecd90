// Package inbox is the receiving end of the message path. It takes a parcel from another section, asks the source for
// its certificate, and has a quorum record the messages and sign the receipt.
//
//   - parcel.go is that path, and spread.go shares it among members when one cannot carry it all.
//   - room.go tells a source whether there is room.
//   - reclaim.go and disown.go ask a source about mail whose certificate has expired.
//   - forgotten.go answers a source that has forgotten its receipts.
//   - lost.go notices mail that the section itself has lost, and sequel.go records what lies behind that.
//   - refill.go fetches such mail from its sources, after a restore, and refill_runs.go records it.
package inbox

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Inbox is one node's work for the parcels that reach its section.
type Inbox struct {
	*delivery.Member
	Refill *Refill

	arrived    map[parcelName]*arrival
	underWay   underWay
	cache      *quota.Pool[quorum.PublicKey]
	overflowed time.Time                  // when the cache last had no room for a parcel
	recordings map[stream.Slot]*recording // the latest of each inbox
	receipts   map[stream.Slot]issued
	spread     spread
	reclaims   reclaims
	gaps       map[mail.Stream]*gap
	extending  map[mail.Stream]func() // what follows the round for a stream's sequel, while one is under way
	closed     map[mail.Stream]bool   // by their sources, of those whose mail this node has set aside
}

// New returns an Inbox that has no parcels.
func New(member *delivery.Member) *Inbox {
	in := &Inbox{
		Member: member, spread: spread{sources: map[address.Prefix]bool{}},
		arrived: map[parcelName]*arrival{}, cache: quota.NewPool[quorum.PublicKey](arrivedBytes, arrivedBytes/2, 0),
		recordings: map[stream.Slot]*recording{}, receipts: map[stream.Slot]issued{}, closed: map[mail.Stream]bool{},
		gaps: map[mail.Stream]*gap{}, extending: map[mail.Stream]func(){},
	}
	in.underWay = underWay{env: member.Env, greeted: map[mail.Stream]*arrival{}, recordings: in.recordings}
	in.Refill = &Refill{Member: member, runs: refillRuns{Member: member, reclaim: in.reclaim}}
	in.Refill.resume()
	in.Repair.Reclaim, in.Repair.Question = in.reclaim, in.question
	return in
}

// Touched follows a change of a stream's inbox, whoever coordinated it.
func (in *Inbox) Touched(before, after *stream.Entry) {
	if after.Head.Number > before.Head.Number {
		weight := int(after.Head.Number-before.Head.Number) + int((after.Bytes-before.Bytes)/delivery.WeightBytes)
		in.enlist()
		in.spread.note(in.Atlas.Head(after.Stream.Owner(mail.Outbox)).Prefix, weight)
	}
}

// Shed forgets what has waited too long to matter.
func (in *Inbox) Shed() {
	in.shedInboxes()
	in.enlist()
	in.reclaims.shedOld(in.Env.Now)
	in.shedGaps()
}
