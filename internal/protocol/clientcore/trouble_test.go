package clientcore_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

func TestAMessageThatCannotAskForItsRankSaysWhy(t *testing.T) {
	r := newBusyRig(t, time.Second)
	s := r.submitOrdered(address.Address{1})
	expect := func(answer clientcore.Answer, cause string) {
		t.Helper()
		calls := made[call.Marks](r.rig)
		answer.Call = calls[len(calls)-1].ID
		if r.step(answer); !strings.Contains(s.Trouble().Error(), cause) {
			t.Errorf("the trouble is %q, want %q", s.Trouble(), cause)
		}
		r.wait(time.Second)
	}
	if r.wait(10 * time.Second); !strings.Contains(s.Trouble().Error(), "did not answer in time") {
		t.Errorf("with no answer the trouble is %q", s.Trouble())
	}
	expect(clientcore.Answer{Err: errors.New("connection refused")}, "connection refused")
	expect(clientcore.Answer{Event: call.Marked{}}, "too few members")
}
