package process

import (
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/node"
)

// A child of this test stands for one that is still starting: it has no handler for any signal.
func init() {
	if len(os.Args) > 1 && os.Args[1] == childArgument {
		time.Sleep(time.Hour)
	}
}

func TestANodeMayBeToldToLeaveAsItStarts(t *testing.T) {
	p, err := Start(Spec{Dir: node.Dir(t.TempDir())})
	if err != nil {
		t.Fatal(err)
	}
	if p.Leave(); p.Wait() != nil {
		t.Errorf("its exit counts as a failure: %v", p.Wait())
	}
}
