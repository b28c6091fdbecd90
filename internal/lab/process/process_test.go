package process

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

func TestAKillLosesExactlyTheUnsyncedWrites(t *testing.T) {
	t.Chdir(t.TempDir())
	d := &disk{FS: vfs.Default, meters: new(meters)}
	write := func(f vfs.File, err error) vfs.File {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		f.Write([]byte("synced"))
		f.SyncData()
		f.Write([]byte(", and more"))
		return f
	}
	for range 2 * len(d.meters.files) {
		f := write(d.Create("whole", ""))
		f.Sync()
		f.Close()
	}
	write(d.Create("open", "")).SyncTo(16)
	write(d.Create("closed", "")).Close()
	os.WriteFile("old", []byte("a long and stale log"), 0o600)
	write(d.OpenReadWrite("reused", ""))

	if err := d.meters.loseUnsynced(); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"whole": "synced, and more", "open": "synced", "closed": "synced", "reused": "synced"} {
		if got, _ := os.ReadFile(name); string(got) != want {
			t.Errorf("%s holds %q", name, got)
		}
	}
}

// wires notes when things reach the transport, or come back from it.
type wires struct {
	mu     sync.Mutex
	start  time.Time
	events []string
}

func (w *wires) note(what string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, fmt.Sprint(what, "@", time.Since(w.start)))
}

func (w *wires) Send(_ chain.Contact, frames [][]byte)                           { w.note(string(frames[0])) }
func (w *wires) Probe(chain.Contact)                                             { w.note("probe") }
func (w *wires) Receive(quorum.PublicKey, []byte, time.Time, time.Duration) bool { return false }
func (w *wires) Lost(quorum.PublicKey)                                           { w.note("lost") }
func (w *wires) Reached(chain.Contact)                                           {}

func TestDelaysAndPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, w := chain.Contact{Key: quorum.PublicKey{2}}, chain.Contact{Key: quorum.PublicKey{1}}, &wires{start: time.Now()}
		n := newNetwork(quorum.PublicKey{4}, workload.RoundTrips{{10, 80}, {80, 10}}, new(meters))
		timer := time.AfterFunc(time.Hour, n.release)
		n.out, n.in, n.setAlarm = w, w, func(after time.Duration) { timer.Reset(after) }
		send := func(to chain.Contact, text string) { n.Send(to, [][]byte{[]byte(text)}) }

		n.Receive(near.Key, nil, time.Now(), 0)
		send(far, "dialled")
		send(near, "answer")
		time.Sleep(time.Second)
		send(far, "first")
		send(far, "second")
		n.cut([][]quorum.PublicKey{{far.Key}})
		send(far, "dropped")
		n.Probe(far)
		send(near, "same side")
		time.Sleep(time.Second)
		n.cut(nil)
		send(far, "healed")
		time.Sleep(time.Minute)

		const want = "[answer@5ms dialled@200ms same side@1.005s first@1.04s second@1.04s healed@2.04s lost@11s end@1m2s]"
		if w.note("end"); fmt.Sprint(w.events) != want {
			t.Errorf("got %v", w.events)
		}
	})
}

func TestAFrameThatIsLostHoldsUpThoseBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frames = 200
		peer, w := chain.Contact{Key: quorum.PublicKey{2}}, &wires{start: time.Now()}
		n := newNetwork(quorum.PublicKey{4}, nil, new(meters))
		timer := time.AfterFunc(time.Hour, n.release)
		n.out, n.in, n.setAlarm = w, w, func(after time.Duration) { timer.Reset(after) }
		n.hardware = workload.Hardware{Jitter: 5, Loss: 0.2}
		for i := range frames {
			n.Send(peer, [][]byte{fmt.Append(nil, i)})
			time.Sleep(time.Millisecond / 10)
		}
		time.Sleep(170 * time.Millisecond)
		w.mu.Lock()
		early := len(w.events)
		w.mu.Unlock()
		time.Sleep(1000 * time.Hour)
		w.note("end")
		for i, event := range w.events[:frames] {
			if !strings.HasPrefix(event, fmt.Sprint(i, "@")) {
				t.Fatalf("frame %d is %s", i, event)
			}
		}
		if early == frames || len(n.last) > 0 {
			t.Errorf("%d frames came before any timeout, and %d peers are remembered", early, len(n.last))
		}
	})
}
