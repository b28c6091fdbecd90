package record

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// Under load a section goes on with a bare quorum for a moment, and then all nodes are down until their keys have
// expired. Four of that quorum come back with old or empty disks, so that three remember the last receipts.
func TestMailGoesOnAfterALongOutageWithAMinorityOfOldDisks(t *testing.T) {
	long(t)
	for _, seats := range []int{9, 10} {
		t.Run(fmt.Sprint("of ", seats), func(t *testing.T) {
			t.Parallel()
			params := shortKeys()
			params.MinSeats, params.SplitSeats, params.MaxSeats = seats-2, seats, seats+1
			reviveUnderLoad(newFleet(t, 2*seats, params))
		})
	}
}

func reviveUnderLoad(f *fleet) {
	var senders sync.WaitGroup
	var enough atomic.Bool
	ctx, cancel := context.WithCancel(f.Context())
	defer senders.Wait()
	defer cancel()
	recipients, sent := make([]*quorum.Secret, 24), make([]int, 24)
	for i := range recipients {
		recipients[i] = f.identity(fmt.Sprint("to", i), "1")
		c := f.open(client.Config{Secret: f.identity(fmt.Sprint("from", i), "0")})
		senders.Go(func() {
			for ; !enough.Load(); time.Sleep(time.Duration(i*i) * time.Millisecond) {
				sent[i]++
				if _, err := must(c.Send(ctx, client.IdentityOf(recipients[i]), []byte(strconv.Itoa(sent[i])))).Delivered(ctx); err != nil {
					f.Errorf("message %d of sender %d has no receipt: %v", sent[i], i, err)
					return
				}
			}
		})
	}
	home, seats := f.section(sides[0])
	far, _ := f.section(sides[1])
	for before := f.statuses(home[0])[home[0]].Ref; f.statuses(home[0])[home[0]].Ref == before; { // so that no root has what follows
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	f.backUp(home[1:3]...)
	f.kill(home[len(home)-(seats-make(quorum.Roster, seats).Quorum()):]...)
	time.Sleep(4 * time.Second)
	f.kill(f.peers...)
	f.rollBack(home[1:3]...)
	f.wipe(home[3:5]...)
	time.Sleep(80 * time.Second)
	f.start(f.peers...)
	for i := 0; i < 12 && len(f.unready(10*time.Second, f.peers...)) > 0; i++ {
		code, _, _ := f.lanternet("checkpoint", "--yes", "--dir", f.peers[0].dir, "--node", home[0].API, "--node", far[0].API)
		f.say("checkpoint ended with %d", code)
	}
	if left := f.unready(deadline, slices.Concat(home, far)...); len(left) > 0 {
		f.Fatalf("these nodes are not ready: %s", strings.Join(left, "; "))
	}
	f.say("all are ready")
	time.Sleep(deadline)
	enough.Store(true)
	defer time.AfterFunc(deadline, cancel).Stop()
	senders.Wait()
	for i, to := range recipients {
		f.holds(to, numbers(sent[i])...)
	}
}
