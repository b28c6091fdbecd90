package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain"
)

func TestANetworkFileOfAnotherVersionIsRefusedWhateverItsFields(t *testing.T) {
	for _, version := range []int{1, 99} {
		_, err := chain.ParseNetwork(fmt.Appendf(nil, `{"revisions": [{"other": true}], "version": %d}`, version))
		both := fmt.Sprintf("version is %d, and this program reads version", version)
		if err == nil || !strings.Contains(err.Error(), both) {
			t.Errorf("got %v, want %q", err, both)
		}
	}
}
