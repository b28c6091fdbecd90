package siege

import (
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/process"
)

func TestMain(m *testing.M) {
	process.BecomeChild()
	BecomeAttacker()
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
