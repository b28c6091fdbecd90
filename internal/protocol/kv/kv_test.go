package kv_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func scan(m kv.Store, lo, hi string, limit int) (pairs []string) {
	m.Scan([]byte(lo), []byte(hi), func(key, value []byte) bool {
		pairs = append(pairs, string(key)+"="+string(value))
		return len(pairs) < limit
	})
	return pairs
}

func TestMemory(t *testing.T) {
	m := kv.NewMemory()
	for _, key := range []string{"c", "ab", "b", "a", "d"} {
		m.Put([]byte(key), []byte("1"))
	}
	clone := m.Clone()
	m.Put([]byte("b"), nil)
	m.Delete([]byte("c"))
	if _, ok := m.Get([]byte("b")); !ok {
		t.Error("an empty value is taken for none")
	}
	if _, ok := m.Get([]byte("c")); ok {
		t.Error("a deleted key is there")
	}
	if got := scan(m, "ab", "d", 9); !slices.Equal(got, []string{"ab=1", "b="}) {
		t.Errorf("scanned %v", got)
	}
	if got := scan(clone, "a", "z", 4); !slices.Equal(got, []string{"a=1", "ab=1", "b=1", "c=1"}) {
		t.Errorf("the clone has %v", got)
	}
}

func TestBeyond(t *testing.T) {
	for prefix, want := range map[string]string{"": "t", "a": "sb", "a\xff\xff": "sb", "\xff": "t", "\xffa": "s\xffb"} {
		key := kv.Key('s', []byte(prefix))
		if got := kv.Beyond(key); string(got) != want || !bytes.Equal(key[1:], []byte(prefix)) {
			t.Errorf("beyond %q is %q, want %q", key, got, want)
		}
	}
}
