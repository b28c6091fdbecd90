package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A command runs for 3 s beyond its last progress. One recipient's section has forgotten its old stream, another's is
// down, and the other receipts take more than 3 s together.
func TestABriefRunRenewsWhatCanBeRenewed(t *testing.T) {
	inWorld(t, func(w *world) {
		config, all := client.Config{Secret: alice(), Dir: w.TempDir()}, make([]client.Addressee, 150)
		for i := range all {
			all[i].To = client.IdentityOf(quorum.NewSecret([32]byte{byte(i)}))
		}
		forgotten, down := client.IdentityOf(bob()), all[0].To
		runAfter := func(pause time.Duration, to ...client.Addressee) *client.Client {
			time.Sleep(pause)
			w.grow(func(b *chaintest.Builder) { b.RenewAll() })
			c := w.open(config)
			w.check(c.Records.SendAll(quorum.Hash{}, to, mail.Envelope{}, strings.NewReader("notice")))
			w.finishAll(c)
			return c
		}
		members := w.members(alice())
		w.do(func() {
			for _, n := range members {
				n.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					if r, ok := request.(call.Receipt); ok && r.Renew {
						if to := r.Stream.Recipient; to == forgotten.Address() || to == down.Address() {
							time.Sleep(20 * time.Second)
							emit(call.Refused{Reason: mail.ErrPending})
							return
						}
						time.Sleep(900 * time.Millisecond)
					}
					honest(request, emit)
				}
			}
		})
		w.check(runAfter(0, client.Addressee{To: forgotten}).Close())
		w.check(runAfter(70*time.Hour, all...).Close())
		c := runAfter(8*time.Hour, client.Addressee{To: client.IdentityOf(secretIn("01"))})
		ctx, cancel := patience.WithTimeout(w.Context(), 3*time.Second)
		defer cancel()
		if err := c.Records.AwaitStamps(ctx); err == nil {
			w.Error("the run does not learn that a receipt is left")
		}
		w.check(c.Close())
		page, err := client.ListRecords(config.Dir, client.Query{Limit: client.MaxPage})
		w.check(err)
		for _, r := range page.Records[1:] {
			if stuck := r.To == forgotten || r.To == down; r.Stamped == stuck {
				w.Fatalf("the receipt for %v has a stamp: %v", r.To, r.Stamped)
			}
		}
		d, err := w.open(config).Records.Receipt(w.within(time.Minute), page.Records[len(page.Records)-1].Serial)
		if err != nil || d.Stamp != nil {
			w.Errorf("the export of the forgotten one gives %v", err)
		}
	})
}
