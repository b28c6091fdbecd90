package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// expiring opens a stream whose mail is kept for a time, and that nobody reads.
func (a *ages) expiring(keep time.Duration) *Stream {
	s := a.NewApp(Prefix("0")).Open(a.NewApp(Prefix("1")))
	s.from.identity.Keep = mail.KeepFor(keep)
	return s
}

// outlast runs until a stream's mail has expired. Till then the simulator's checks demand that it is kept, and from then on they do not.
func (a *ages) outlast(s *Stream, meanwhile *Stream) {
	a.chat(s.name.Expires(a.Network).Sub(a.Now())-a.hour/2, meanwhile)
	a.checkHeld()
	a.must(a.Now().Before(s.name.Expires(a.Network).Add(time.Second)) && !a.failed(), "it has expired before the check")
	a.Run(s.name.Expires(a.Network).Sub(a.Now()))
	s.acked = s.sent()
}

func TestUnreadMailIsKeptUntilItExpiresAndNoLonger(t *testing.T) {
	t.Parallel()
	a := newAges(t, 6, "0", "1")
	brief, lasting, other := a.expiring(12*a.hour), a.expiring(0), a.pair("0", "1")
	brief.Send(3, 1000)
	lasting.Send(3, 1000)
	name, old := brief.name, a.ordinary("1")[0]
	a.chat(2*a.hour, other)
	old.Backup()
	a.outlast(brief, other)
	for end := a.now + a.day; a.holders(mail.Inbox, name) > 0 && a.now < end && !a.failed(); {
		a.chat(a.hour/2, other)
	}
	a.must(a.holders(mail.Inbox, name) == 0, "%d nodes keep mail that has expired", a.holders(mail.Inbox, name))
	t.Logf("it was dropped %.1f hours after its time", float64(a.Now().Sub(name.Expires(a.Network)))/float64(a.hour))

	outage := a.Kill(old)
	old.RollBack()
	outage.Heal()
	a.chat(4*a.hour, other)
	a.must(a.holders(mail.Inbox, name) == 0, "an old disk has brought the mail back to %d nodes", a.holders(mail.Inbox, name))
	a.finish() // which reads all of the lasting mail
}

func TestMailThatIsDeliveredAfterItsTimeCanStillBeRead(t *testing.T) {
	t.Parallel()
	a := newAges(t, 6, "0", "1")
	late, other := a.expiring(time.Second), a.pair("0", "1")
	a.chat(a.hour, other)
	late.from.Connect(func(error) {})
	a.Run(a.hour / 4)
	cut := a.Partition(a.Members(late.to.Address)...)
	late.Send(3, 100)
	a.Run(4*a.hour + a.hour/2)
	a.must(late.accepted == 3 && late.name.ExpiredAt(a.Network, a.Now()), "%d were accepted, to expire at %v", late.accepted, late.name.Expires(a.Network))
	cut.Heal()
	a.Await("the receipts", Deadline, func() bool { return late.Pending() == 0 })
	a.chat(a.hour, other)
	late.to.startReading(&reading{acknowledges: 1}, false)
	a.Await("reading", Deadline, func() bool { return late.acked == 3 })
	a.finish()
}

// No further mail refreshes the table's key of the source, which is no neighbour.
func TestMailExpiresThoughItsSourceNeverWritesAgain(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "00", "01", "10", "11")
	s := a.NewApp(Prefix("00")).Open(a.NewApp(Prefix("11")))
	s.from.identity.Keep = mail.KeepFor(a.hour)
	s.Send(1, 100)
	a.Drain()
	s.acked = s.sent()
	a.awaitForgotten(mail.Inbox, s.name, a.day)
	t.Logf("it was dropped %.1f hours after its time", float64(a.Now().Sub(s.name.Expires(a.Network)))/float64(a.hour))
	a.finish()
}
