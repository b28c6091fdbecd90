package passes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/passes"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func setUp(t *testing.T) (*env.Env, *passes.Register, *mail.Pass) {
	e := atlastest.Nodes(t, 0, 5)[0].Env
	e.Cause.Host = quota.HostOf("192.0.2.1:1")
	return e, passes.Open(e), new(mail.NewPass(e.Net, quorum.NewSecret([32]byte{1}), e.Self.Key, e.Now))
}

func TestAPassIsSpentUntilItExpiresThoughTheNodeRestarts(t *testing.T) {
	e, r, pass := setUp(t)
	if err := r.Spend(pass, e.Self.Key); err != nil {
		t.Fatal(err)
	}
	if len(e.Promised()) == 0 {
		t.Error("nothing makes the disk sync the spent pass")
	}
	e.Now = r.Expiry(pass)
	for name, r := range map[string]*passes.Register{"before": r, "after": passes.Open(e)} {
		if err := r.Spend(pass, e.Self.Key); !errors.Is(err, mail.ErrSignature) {
			t.Errorf("%s a restart, a second use gives %v", name, err)
		}
	}
}

func TestOnlyTheHostThatShowedAPassMayShowItAgain(t *testing.T) {
	e, r, pass := setUp(t)
	if err := errors.Join(r.Show(pass), r.Show(pass)); err != nil {
		t.Fatal(err)
	}
	e.Cause.Host = quota.HostOf("198.51.100.1:1")
	if err := r.Show(pass); !errors.Is(err, mail.ErrSignature) {
		t.Errorf("another host got %v", err)
	}
}

func TestAForgedPassIsRefusedAndSpendsNothing(t *testing.T) {
	e, r, pass := setUp(t)
	forged := *pass
	forged.Signature[0]++
	if err := r.Spend(&forged, e.Self.Key); !errors.Is(err, mail.ErrSignature) {
		t.Errorf("a forged pass gives %v", err)
	}
	if err := r.Spend(pass, e.Self.Key); err != nil {
		t.Errorf("the genuine pass then gives %v", err)
	}
}

func TestAnExpiredPassLeavesTheDisk(t *testing.T) {
	e, r, pass := setUp(t)
	records := func() (count int) {
		e.Store.Scan(kv.Key(kv.Self), kv.Beyond(kv.Key(kv.Self)), func(_, _ []byte) bool { count++; return true })
		return count
	}
	before := records()
	r.Spend(pass, e.Self.Key)
	spent := records()
	e.Now = r.Expiry(pass).Add(time.Millisecond)
	if err := r.Spend(pass, e.Self.Key); err == nil || spent != before+1 || records() != before {
		t.Errorf("the disk had %d, %d and %d records, and the expired pass gives %v", before, spent, records(), err)
	}
}

// flood has the present host show more passes than the register has room for.
func flood(t *testing.T, e *env.Env, r *passes.Register) (shown []*mail.Pass) {
	for i := range 4200 {
		pass := mail.NewPass(e.Net, quorum.NewSecret([32]byte{2}), e.Self.Key, e.Now.Add(-time.Duration(i)*time.Millisecond))
		if err := r.Show(&pass); err != nil {
			t.Fatal(err)
		}
		shown = append(shown, &pass)
	}
	return shown
}

// Some passes find no room, and another host's pushes one out.
func TestNoFloodMakesAPassNewAgain(t *testing.T) {
	e, r, pass := setUp(t)
	shown, first := flood(t, e, r), e.Cause.Host
	e.Cause.Host = quota.HostOf("198.51.100.1:1")
	if err := r.Show(pass); err != nil {
		t.Fatal(err)
	}
	last := shown[len(shown)-1]
	e.Now, r = r.Expiry(last), passes.Open(e)
	for i, used := range shown {
		if r.Show(used) == nil || r.Spend(used, e.Self.Key) == nil {
			t.Fatalf("pass %d is taken from another host", i)
		}
	}
	e.Cause.Host = first
	if r.Show(last) != nil || r.Spend(last, e.Self.Key) == nil {
		t.Error("its own host cannot ask with a pass again, or can read with it")
	}
	e.Now = e.Now.Add(2 * e.Net.Params.Skew)
	r.Show(last)
	table := kv.Key(kv.Self, []byte("pass"))
	e.Store.Scan(table, kv.Beyond(table), func(key, _ []byte) bool {
		t.Errorf("the record %q outlasts all passes", key)
		return false
	})
}
