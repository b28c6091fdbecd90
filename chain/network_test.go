package chain_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
)

func TestNetworkFile(t *testing.T) {
	n := chaintest.New(chaintest.Config{Name: "test"}).Network
	file := string(n.File())
	anchor, founder := n.Latest().Anchors[0], n.Founders[0]
	for _, c := range []struct{ old, new, want string }{
		{`"6h"`, `"360m"`, "the same"},
		{anchor.Endpoint, "elsewhere:1", "another"},
		{`"test"`, `"other"`, "another"},
		{`"2m"`, `"1m30.5s"`, "another"},
		{`"threshold": 2`, `"threshold": 3`, "another"},
		{anchor.Key.String(), founder.Key.String(), "another"},
		{founder.Endpoint, "elsewhere:1", "another"},
		{`"2030-`, `"2031-`, "another"},
		{`"grace"`, `"grase"`, `unknown field "grase"`},
		{`"version": 2`, `"version": 5, "novelty": 1`, "version is 5"},
		{`"threshold": 2`, `"threshold": 2, "register": true`, "over two thirds"},
		{`"threshold": 2`, `"threshold": 2, "register": false`, "the same"},
		{`"version": 2,`, ``, "version is 0"},
		{`"6h"`, `6`, "lifetime"},
		{`"6h"`, `"1h"`, "renewed before they expire"},
		{`"max_seats": 30`, `"max_seats": 33`, "section sizes"},
		{`"threshold": 2`, `"threshold": 1`, "most of them"},
		{founder.Key.String(), n.Founders[1].Key.String(), "founders must be distinct"},
		{founder.Key.String(), strings.Repeat("0", 64), "not a sound"},
		{anchor.Key.String(), "01" + strings.Repeat("0", 62), "not a sound"},
		{anchor.Signer.String(), founder.Key.String(), "must all differ"},
		{anchor.Signer.String(), anchor.Key.String(), "must all differ"},
		{n.First.Offline[0].String(), anchor.Signer.String(), "must all differ"},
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

func TestANetworkFileCannotLimitHowLongMailIsKept(t *testing.T) {
	file := string(chaintest.New(chaintest.Config{Name: "test"}).Network.File())
	if _, err := chain.ParseNetwork([]byte(strings.Replace(file, `"grace"`, `"keep": "720h", "grace"`, 1))); err == nil {
		t.Error("the file was taken")
	}
}
