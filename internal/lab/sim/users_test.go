package sim

import (
	"fmt"
	"testing"
	"time"
)

// fewUsers returns a quiet network of one section, with so many users that have no device yet.
func fewUsers(seed uint64, count int) *users {
	w := New(Setup{
		Seed: seed, Params: Small(), Sections: []Section{{Nodes: 5}}, Anchors: 1,
		Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true, Options: Options{Ranked: true},
	})
	us := &users{w: w, dice: newDice(seed, 8)}
	for range count {
		us.add()
	}
	return us
}

// A first reader that meets a rival withdraws its rule. The addition may come at any moment of that.
func TestADeviceThatIsAddedWhileItRacesARivalStaysListed(t *testing.T) {
	t.Parallel()
	for at := time.Duration(0); at < time.Second; at += 40 * time.Millisecond {
		us := fewUsers(1, 1)
		added, rival := us.all[0].addDevice(), us.all[0].addDevice()
		added.session.do(added.session.enrol)
		rival.session.do(rival.session.enrol)
		us.w.Run(at)
		added.session.do(added.session.addDevice)
		for range 20 {
			us.w.Run(200 * time.Millisecond)
			added.session.do(added.session.listDevices)
		}
		if us.w.Run(time.Second); us.w.failed() || !added.added {
			t.Fatalf("a device that is added after %v: %v", at, us.w.violation)
		}
	}
}

func TestSeedsOfUsers(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 32; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(seed, Draw{Users: true}); result.Violation != nil {
				t.Fatalf("%v\n%s", result.Violation, result.Mix)
			}
		})
	}
}
