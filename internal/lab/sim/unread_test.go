package sim

import (
	"testing"

	"github.com/lanternet/lanternet/mail"
)

// The other pair's mail is read meanwhile.
func TestUnreadMailOutlastsItsStream(t *testing.T) {
	t.Parallel()
	a := newAges(t, 6, "0", "1")
	unread, other := a.NewApp(Prefix("0")).Open(a.NewApp(Prefix("1"))), a.pair("0", "1")
	unread.Send(3, 1000)
	a.chat(a.day, other)
	a.holdings.checkHeld()
	a.must(a.holders(mail.Inbox, unread.name) > 0, "no node keeps the mail")
	a.finish() // which reads all of it
}

func TestMailThatIsDeliveredAfterItsTimeCanStillBeRead(t *testing.T) {
	t.Parallel()
	a := newAges(t, 6, "0", "1")
	late, other := a.NewApp(Prefix("0")).Open(a.NewApp(Prefix("1"))), a.pair("0", "1")
	a.chat(a.hour, other)
	late.from.Connect(func(error) {})
	a.Run(a.hour / 4)
	cut := a.Partition(a.Members(late.to.Address)...)
	late.Send(3, 100)
	a.Run(4*a.hour + a.hour/2)
	a.must(late.accepted == 3, "%d were accepted", late.accepted)
	cut.Heal()
	a.Await("the receipts", Deadline, func() bool { return late.Pending() == 0 })
	a.chat(a.hour, other)
	late.to.startReading(&reading{acknowledges: 1}, false)
	a.Await("reading", Deadline, func() bool { return late.acked == 3 })
	a.finish()
}
