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

func TestGreedyAccountsShareOneRateAndDelayNoOthers(t *testing.T) {
	for _, greedy := range []int{1, 5, 50} {
		m, now, done := NewWorkMeter[int](), time.Unix(0, 0), time.Duration(0)
		const span = time.Minute
		for range span / time.Millisecond {
			now = now.Add(time.Millisecond)
			for account := range greedy {
				for ; m.Wait(now, account) == 0; done += Call {
					m.Charge(now, account, int64(Call))
				}
			}
		}
		if beyond := done - time.Duration(greedy)*workBurst; beyond > span/workShare*3/2 || beyond < span/workShare/2 {
			t.Errorf("%d accounts had %v of work beyond their bursts, in %v", greedy, beyond, span)
		}
		if m.Charge(now, -1, int64(workBurst)); m.Wait(now, -1) != 0 {
			t.Errorf("beside %d, a newcomer must wait", greedy)
		}
		if m.Charge(now.Add(2*maxDebt), -1, 1); len(m.full) != 1 {
			t.Errorf("%d accounts are still remembered", len(m.full))
		}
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
