package cost_test

import (
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/quorum"
)

func TestPricesAreWrittenByName(t *testing.T) {
	text, err := json.Marshal(cost.Fitted())
	var table cost.Table
	if err != nil || json.Unmarshal(text, &table) != nil || table != *cost.Fitted() {
		t.Errorf("the table came back as %v, from %s: %v", table, text, err)
	}
	if json.Unmarshal([]byte(`{"node_ns": {"lunch": 1}}`), &table) == nil {
		t.Error("an unknown item was given a price")
	}
	prices := cost.Prices{cost.Turn: 1000, cost.Byte: 0.5}
	if took := prices.Of(&cost.Work{cost.Turn: 2, cost.Byte: 2000, cost.Sync: 7}); took != 3*time.Microsecond {
		t.Errorf("the work took %v", took)
	}
}

// A meter that hid the scheme's shortcuts would change the cost that it is there to measure.
func TestAMeterCountsAndChangesNothing(t *testing.T) {
	var work cost.Work
	d := quorum.Domain{Scheme: cost.Meter(quorum.Ed25519(), func(item cost.Item, n int) { work[item] += int64(n) })}.Summed()
	if _, ok := d.Scheme.(quorum.Shortcuts); !ok {
		t.Error("the shortcuts are hidden")
	}
	secret := quorum.NewSecret([32]byte{1})
	good := quorum.Signed{Key: secret.Public(), Signature: d.Sign(secret, quorum.Hash{})}
	bad := quorum.Signed{Key: good.Key, Digest: quorum.Hash{1}, Signature: good.Signature}
	if !d.AllSigned([]quorum.Signed{good, good}) || d.AllSigned([]quorum.Signed{good, bad}) {
		t.Error("a verdict is wrong")
	}
	if work != (cost.Work{cost.Sign: 1, cost.Check: 2, cost.RunCheck: 2}) {
		t.Errorf("it counted %v", work)
	}
}

func TestAFitFindsThePricesBehindNoisySamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	truth := cost.Prices{cost.Turn: 10_000, cost.FrameSent: 50_000, cost.Byte: 4, cost.Sign: 30_000}
	var samples []cost.Sample
	for range 5000 {
		// Items come together, as they do in a node, and one of them is free.
		load := 1 + random.Int64N(500)
		some := func() int64 { return load + random.Int64N(load) }
		work := cost.Work{cost.Turn: some(), cost.FrameSent: some(), cost.Byte: 2000 * some(), cost.Sign: some(), cost.Sync: some()}
		samples = append(samples, cost.Sample{Work: work, CPU: time.Duration(float64(truth.Of(&work)) * (0.98 + 0.04*random.Float64()))})
	}
	prices, explained := cost.Fit(samples, cost.Prices{})
	for item, price := range prices {
		if off := math.Abs(price - truth[item]); price < 0 || off > 0.05*cmp.Or(truth[item], 5000) {
			t.Errorf("a %v costs %v, and not %v", cost.Item(item), price, truth[item])
		}
	}
	if explained < 0.99 || explained >= 1 {
		t.Errorf("it explains %v", explained)
	}
	if prices, _ = cost.Fit(samples, cost.Prices{cost.Sync: 7000}); prices[cost.Sync] != 7000 || prices[cost.Turn] >= truth[cost.Turn] {
		t.Errorf("a floor under one price was not kept, or not taken from the others: %v", prices)
	}
}
