package sim

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/dedup"
)

func TestADiskFallsBackToAnyTurnSinceTheSync(t *testing.T) {
	for kept, want := range map[int]string{1: "a=1 ", 2: "a=2 b=2 ", 3: "b=3 "} {
		d := &disk{Memory: dedup.NewPool(1).NewMemory()}
		d.Put([]byte("a"), []byte("1"))
		d.commit()
		d.sync(1)
		d.Put([]byte("a"), []byte("2"))
		d.Put([]byte("b"), []byte("2"))
		d.commit()
		d.Delete([]byte("a"))
		d.Put([]byte("b"), []byte("3"))
		d.commit()
		d.Put([]byte("c"), []byte("never committed"))
		d.fallBack(kept)
		got := ""
		d.Scan([]byte("a"), []byte("z"), func(key, value []byte) bool {
			got += string(key) + "=" + string(value) + " "
			return true
		})
		if got != want {
			t.Errorf("after %d turns: %q, want %q", kept, got, want)
		}
	}
}
