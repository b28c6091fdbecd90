package round

import (
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// An offer that the coordinator never spends once spoilt the share of the next with its name, 256 offers later.
func TestANameThatComesRoundMeansTheNewNonce(t *testing.T) {
	var mine nonces
	mine.offer(new(quorum.Nonce))
	for i := range 1000 {
		nonce := new(quorum.Nonce)
		if mine.take(mine.offer(nonce)) != nonce {
			t.Fatalf("offer %d was taken for another", i)
		}
	}
}
