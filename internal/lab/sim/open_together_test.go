package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

func TestAnOpenClientsNewStreamWaitsForAnothersAcceptedMail(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 5, "0", "1")
	sender, far := c.people.add(2), "0"
	if Prefix(far).Contains(sender.address) {
		far = "1"
	}
	reader := c.add(far)
	for _, d := range sender.devices {
		d.life.input(clientcore.Connect{Task: &clientcore.Task{Owner: unheard{}}})
	}
	c.Run(3 * time.Second)
	cut := c.Partition(c.Members(reader.address)...)
	for _, d := range sender.devices {
		d.life.write(reader.person, 100)
		c.Run(10 * time.Second)
	}
	earlier, later := c.people.notes[0], c.people.notes[1]
	c.must(earlier.accepted && !earlier.receipt, "the first message is not accepted and slow")
	c.must(!later.accepted, "the second message may overtake the first")
	later.follows = append(later.follows, earlier)
	cut.Heal()
	c.settle()
}
