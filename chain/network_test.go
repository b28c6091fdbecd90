package chain_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

func TestNetworkFile(t *testing.T) {
	n := chaintest.New(chaintest.Config{Name: "test"}).Network
	file := string(n.File())
	anchor, founder := n.Anchors[0], n.Founders[0]
	for _, c := range []struct{ old, new, want string }{
		{`"6h"`, `"360m"`, "the same"},
		{anchor.Endpoint, "elsewhere:1", "the same"},
		{`"test"`, `"other"`, "another"},
		{`"2m"`, `"1m30.5s"`, "another"},
		{`"threshold": 2`, `"threshold": 3`, "another"},
		{anchor.Key.String(), founder.Key.String(), "another"},
		{founder.Endpoint, "elsewhere:1", "another"},
		{`"2030-`, `"2031-`, "another"},
		{`"grace"`, `"grase"`, `unknown field "grase"`},
		{`"version": 1`, `"version": 2, "novelty": 1`, "version is 2"},
		{`"version": 1,`, ``, "version is 0"},
		{`"6h"`, `6`, "lifetime"},
		{`"6h"`, `"1h"`, "renewed before they expire"},
		{`"max_seats": 30`, `"max_seats": 33`, "section sizes"},
		{`"difficulty": 24`, `"difficulty": -1`, "difficulty"},
		{`"threshold": 2`, `"threshold": 1`, "most of them"},
		{founder.Key.String(), n.Founders[1].Key.String(), "founders must be distinct"},
		{founder.Key.String(), strings.Repeat("0", 64), "not a sound"},
		{anchor.Key.String(), "01" + strings.Repeat("0", 62), "not a sound"},
		{founder.Endpoint, strings.Repeat("x", 129), "too long"},
		{founder.Address.String(), "00", "64 hexadecimal digits"},
		{"\n}\n", "\n}}", "follows its end"},
	} {
		got := "another"
		if parsed, err := chain.ParseNetwork([]byte(strings.Replace(file, c.old, c.new, 1))); err != nil {
			got = err.Error()
		} else if parsed.ID == n.ID {
			got = "the same"
		}
		if !strings.Contains(file, c.old) || !strings.Contains(got, c.want) {
			t.Errorf("%s -> %s: %s, want %s", c.old, c.new, got, c.want)
		}
	}
}

func FuzzParseNetwork(f *testing.F) {
	f.Add(chaintest.New(chaintest.Config{Seats: 1}).Network.File())
	f.Fuzz(func(t *testing.T, file []byte) {
		n, err := chain.ParseNetwork(file)
		if err != nil {
			return
		}
		if again, err := chain.ParseNetwork(n.File()); err != nil || again.ID != n.ID || !bytes.Equal(again.File(), n.File()) {
			t.Errorf("the file does not survive being written: %v", err)
		}
	})
}

func TestMergedKey(t *testing.T) {
	params := chain.DefaultParams()
	params.MinSeats, params.MaxSeats = 4, 4
	b := chaintest.New(chaintest.Config{Params: params})
	zero, one := b.Split(b.Genesis())
	zero, one = b.Commit(zero), b.Renew(b.Commit(one))
	l, r := b.Census(zero).Members, b.Census(one).Members
	pledges := [2]quorum.Hash{zero.Pledge, one.Pledge}
	left := &chain.Statement{Parent: zero.Ref.ID, Kind: chain.Merge, Birth: b.Now, Half: &chain.Half{Pledges: pledges, Ready: l}}
	right := &chain.Statement{Parent: one.Ref.ID, Kind: chain.Merge, Birth: b.Now.Add(time.Second),
		Half: &chain.Half{Pledges: pledges, Ready: []chain.Node{l[0], r[0]}, Others: []chain.Node{r[1], l[3]}}}
	parents := [2]*chain.Key{zero.Key, one.Key}

	key, census, err := chain.Merged(b.Network, parents, [2]*chain.Statement{left, right})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(census.Members, []chain.Node{l[0], l[1], r[0], l[2]}) || !slices.Equal(census.Reserves, []chain.Node{l[3], r[1]}) {
		t.Errorf("census %v", census)
	}
	if key.Prefix != everywhere || key.Generation != one.Generation+1 || !key.Birth.Equal(right.Birth) || key.Pledged() {
		t.Errorf("key %+v", key)
	}

	if _, _, err := chain.Merged(b.Network, [2]*chain.Key{one.Key, zero.Key}, [2]*chain.Statement{right, left}); verdict(err) != "invalid" {
		t.Errorf("sides swapped: %v", err)
	}
	if _, _, err := chain.Merged(b.Network, parents, [2]*chain.Statement{left, {Parent: one.Ref.ID, Birth: b.Now}}); verdict(err) != "invalid" {
		t.Errorf("a renewal for a half: %v", err)
	}
	right.Half.Pledges[0][0]++
	if _, _, err := chain.Merged(b.Network, parents, [2]*chain.Statement{left, right}); verdict(err) != "invalid" {
		t.Errorf("halves of different merges: %v", err)
	}
}

func TestAPrefixCannotGrowForEver(t *testing.T) {
	b := newBuilder()
	key := b.Genesis()
	for range chain.MaxDepth {
		key, _ = b.Split(key)
	}
	split := chain.Statement{Parent: key.Ref.ID, Kind: chain.Split, Birth: b.Now, Children: []chain.Diff{{Kept: 1}, {Kept: 2}}}
	if _, err := split.Apply(b.Network, key.Key); verdict(err) != "invalid" {
		t.Errorf("got %v", err)
	}
}
