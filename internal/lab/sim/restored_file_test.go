package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/mail"
)

var fileSeeds = flag.Uint64("file-seeds", 0, "how many drawn cases TestARestoredFileGoesOn adds")

// restoredFile has the times between the steps of a run.
type restoredFile struct {
	backup, outranking, kill, away time.Duration
}

// run has a client with a faster clock outrank a file's parts, and then puts the file's sender back to a backup.
// The recipient reads only if the file has not ended by itself, and run reports whether that was needed.
func (c restoredFile) run(t *testing.T) (awaitedReader bool) {
	us := fewUsers(1, 2)
	w, reader := us.w, us.all[1].addDevice()
	slow, fast := us.all[0].addDevice(), us.all[0].addDevice()
	for _, d := range []*userDevice{slow, fast} {
		d.holds = false
		d.restartAfter(0)
	}
	write := func(d *userDevice, size int) {
		d.session.do(func() { d.session.sender.write(reader.user, size, size > mail.PartSize) })
	}
	w.Run(time.Second)
	write(fast, 100)
	w.Run(time.Second)
	write(slow, 100*mail.PartSize)
	w.Run(c.backup)
	backup := slow.store.clone()
	w.Run(c.outranking)
	fast.session.sender.streams[0].core.NextRank(w.Now().Add(time.Minute)) // ranks never fall
	write(fast, 100)
	w.Run(c.kill)
	slow.session.kill()
	slow.store, slow.restored = backup, true
	slow.restartAfter(c.away)
	w.Run(c.away + Deadline)
	if awaitedReader = slow.session.unsent() != ""; awaitedReader {
		reader.session.do(func() { reader.session.reader.read(false, 1, 0) })
		w.Run(5 * time.Minute)
	}
	if unsent := slow.session.unsent(); unsent != "" || w.failed() {
		t.Fatalf("%+v: the sender %s; %v", c, unsent, w.violation)
	}
	return awaitedReader
}

func TestARestoredFileGoesOn(t *testing.T) {
	t.Parallel()
	// The original has made a lift, and has gone on beyond the backup's next burst.
	if lifted := (restoredFile{510 * time.Millisecond, 270 * time.Millisecond, 800 * time.Millisecond, 0}); lifted.run(t) {
		t.Error("the file has waited for its recipient to read")
	}
	for seed := range *fileSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := newDice(seed, 9)
			draw := func(most int) time.Duration { return time.Duration(dice.IntN(most)) * 10 * time.Millisecond }
			c := restoredFile{50*time.Millisecond + draw(60), draw(40), draw(100), draw(2) * 1000}
			if c.run(t) {
				t.Logf("%+v has waited for its reader", c)
			}
		})
	}
}

// The copy signs a burst just before it could hear of the original's lift. Five of these 27 timings met that.
func TestARestoredFileDoesNotWaitForItsReader(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes up to 27 runs")
	}
	t.Parallel()
	const ms = time.Millisecond
	var waited error
	for i := 0; i < 27 && waited == nil; i++ {
		step := func(digit int) time.Duration { return time.Duration(i / digit % 3) }
		c := restoredFile{backup: (320 + 40*step(9)) * ms, outranking: (320 - 40*step(3)) * ms, kill: (780 + 80*step(1)) * ms}
		waited = knownbug.If(c.run(t), "%+v has waited for its reader", c)
	}
	knownbug.Expect(t, "US1", "has waited for its reader", waited)
}
