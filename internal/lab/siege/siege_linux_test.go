package siege

import (
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/slow"
)

func TestMain(m *testing.M) {
	process.BecomeChild()
	BecomeAttacker()
	slow.Skip()
	os.Exit(m.Run())
}

// This shows that the attacker and the honest clients reach real nodes as different hosts. It judges no times.
func TestASiegeIsMeasured(t *testing.T) {
	result, err := Run(t.Context(), Options{Attack: "false-acks", Members: 4, Span: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if f := result.Attack; f.Sent == 0 || f.Lost > 0 || f.PeakBytes == 0 || result.Tried == 0 || result.Served > 0 {
		t.Errorf("%+v", result)
	}
}

// Mail that waits behind an answer which its reader never takes is memory too, even after newer readers have displaced that one.
func TestStalledReadersHoldLittle(t *testing.T) {
	result, err := Run(t.Context(), Options{Attack: "stalled-reads", Members: 1, Span: 6 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	const most = 48 << 20 // twice what the API may hold for its clients
	if f := result.Attack; f.Lost > 0 || f.PeakBytes-result.Peace.PeakBytes > most || result.Served == 0 {
		t.Errorf("%+v", result)
	}
}

func TestDeafMultiplexedConnectionsHoldLittle(t *testing.T) {
	result, err := Run(t.Context(), Options{Attack: "mux-deaf", Members: 1, Span: 6 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	const most = 48 << 20 // as above
	if f := result.Attack; f.Lost > 0 || f.PeakBytes-result.Peace.PeakBytes > most || result.Served == 0 {
		t.Errorf("%+v", result)
	}
}

// Memory is not a matter of timing, so it is judged here for every attack. Whether honest clients are slowed is left to the lab.
func TestNoFloodTakesANodePastItsMemory(t *testing.T) {
	for _, attack := range Attacks()[1:] {
		t.Run(attack.Name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), Options{Attack: attack.Name, Members: 2, Span: 5 * time.Second, Streams: 2000})
			if err != nil {
				t.Fatal(err)
			}
			if peak := result.Attack.PeakBytes; peak == 0 || peak >= MostBytes || result.Tried == 0 {
				t.Errorf("%+v", result)
			}
		})
	}
}
