package peer

import (
	"math"
	"testing"

	"github.com/lanternet/lanternet/internal/datagram"
)

func TestAGreetingsDatagramIsNoLargerThanItsParcel(t *testing.T) {
	for size := range 2000 {
		m := &Greeting{Token: math.MaxUint64, After: math.MaxUint64}
		if m.Pad(size); len(m.Padding) > 0 && datagram.Overhead+len(Encode(m)) > size {
			t.Fatalf("a parcel of %d bytes is greeted with %d", size, datagram.Overhead+len(Encode(m)))
		}
	}
}
