package sim

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/mail"
)

// The member has the stream's mail as unread, and offers it to its section.
func TestAnEvictedHolderOfForgottenMailJoinsAgain(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk/3, 5, "")
	sender, reader := c.add(""), c.add("")
	name := c.backUpUnsent(sender, reader)
	c.Run(Deadline)
	holder := c.ordinary("")[0]
	down := c.Kill(holder)
	c.pass(8*24, 1, []*device{sender}, []*device{reader})
	c.must(!slices.Contains(c.ordinary(""), holder), "the holder was not evicted")
	c.must(c.holders(mail.Inbox, name) == 0, "the inbox was not forgotten")
	down.Heal()
	c.staysRead(name, 12*c.hour)
	c.must(slices.Contains(c.ordinary(""), holder), "the holder stays evicted")
	c.settle()
}
