package knownbug

import (
	"errors"
	"testing"
)

// verdict notes whether a test would have failed.
type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }
func (v *verdict) Logf(string, ...any)   {}

func TestOnlyTheKnownSymptomIsExcused(t *testing.T) {
	for _, c := range []struct {
		failure error
		excused bool
	}{
		{errors.New("the receipt took 40 s"), true},
		{errors.New("the message was lost"), false},
		{nil, false},
	} {
		v := &verdict{TB: t}
		if Expect(v, "example", `took \d+ s`, c.failure); v.failed == c.excused {
			t.Errorf("with %v, the test fails: %v", c.failure, v.failed)
		}
	}
}
