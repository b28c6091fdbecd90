package quota

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestWhatCountsAsOneHost(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"192.0.2.1:1", "192.0.2.1:2", true},
		{"192.0.2.1:1", "[::ffff:192.0.2.1]:1", true},
		{"192.0.2.1:1", "192.0.2.2:1", false},
		{"[2001:db8:1:1::1]:1", "[2001:db8:1:ffff::2]:1", true},
		{"[2001:db8:1::1]:1", "[2001:db8:2::1]:1", false},
		{"127.0.0.1:1", "[::1]:1", true},
		{"127.0.0.1:1", "127.0.0.2:1", false},
	} {
		if (HostOf(c.a) == HostOf(c.b)) != c.same || HostOf(c.b).Local() != (c.b == "[::1]:1") {
			t.Errorf("%s and %s are %v and %v", c.a, c.b, HostOf(c.a), HostOf(c.b))
		}
	}
}

// Some take all that they can. Others keep just under a tenth each, so as never to seem greedy.
func TestBusyAccountsShareOneRateAndDelayNoOthers(t *testing.T) {
	const span, honest = time.Minute, -1
	for _, c := range []struct {
		busy  int
		every time.Duration
	}{{1, 0}, {5, 0}, {50, 0}, {9, 11 * Call}} {
		w, now, done, next := NewWork[int](), time.Unix(0, 0), time.Duration(0), make([]time.Time, c.busy)
		for tick := range span / time.Millisecond {
			now = now.Add(time.Millisecond)
			for account := range c.busy {
				for ; w.Wait(now, account) == 0 && !next[account].After(now); done += Call {
					w.Charge(now, account, Call)
					next[account] = now.Add(c.every)
				}
			}
			if tick%1000 != 0 {
				continue
			}
			if w.Charge(now, honest, 5*Call); w.Wait(now, honest) != 0 {
				t.Fatalf("beside %d, five calls a second must wait", c.busy)
			}
		}
		if beyond := done - time.Duration(c.busy)*workBurst; beyond > span/workShare*11/10 || beyond < span/workShare*9/10 {
			t.Errorf("%d accounts had %v of work beyond their bursts, in %v", c.busy, beyond, span)
		}
		if w.Wait(now.Add(time.Minute), honest); len(w.steady.buckets)+len(w.peak.buckets) != 0 {
			t.Errorf("%d accounts are still remembered", len(w.steady.buckets))
		}
	}
}

func TestBurstsThatComeTogetherAreSpreadOut(t *testing.T) {
	const hosts, span = 5, 200 * time.Millisecond
	w, done := NewWork[int](), time.Duration(0)
	for passed := time.Duration(0); passed < span; passed += time.Millisecond {
		for host := range hosts {
			for now := time.Unix(0, 0).Add(passed); w.Wait(now, host) == 0; done += Call {
				w.Charge(now, host, Call)
			}
		}
	}
	if done > span/2 {
		t.Errorf("they had %v of the first %v", done, span)
	}
}

func TestAPoolKeepsItsBoundsAndAlwaysHasRoomForTheModest(t *testing.T) {
	const size, most, least = 100, 60, 5
	rapid.Check(t, func(t *rapid.T) {
		p, held := NewPool[int](size, most, least), map[int]int{}
		var releases []func()
		t.Repeat(map[string]func(*rapid.T){
			"take": func(t *rapid.T) {
				key, n, h := rapid.IntRange(0, 40).Draw(t, "account"), rapid.IntRange(1, 30).Draw(t, "size"), new(Hold)
				h.Evicted = func() { held[key], n = held[key]-n, 0 }
				if p.Take(key, h, n) {
					held[key] += n
					releases = append(releases, func() { p.Release(h); h.Evicted() })
				} else if held[key]+n <= least {
					t.Fatalf("an account with %d cannot have %d more", held[key], n)
				}
			},
			"release": func(t *rapid.T) {
				if len(releases) > 0 {
					rapid.SampledFrom(releases).Draw(t, "hold")()
				}
			},
			"": func(t *rapid.T) {
				total, accounts := 0, 0
				for _, n := range held {
					total, accounts = total+n, accounts+min(n, 1)
					if n > most {
						t.Fatalf("an account holds %d", n)
					}
				}
				if total != p.Used() || total > size || accounts != len(p.accounts) {
					t.Fatalf("%d accounts hold %d, and the pool counts %d and %d", accounts, total, len(p.accounts), p.Used())
				}
			},
		})
	})
}
