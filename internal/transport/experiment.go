package transport

import (
	"os"
	"strings"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// The switches of the comparison in journal/direct.md, which speed/direct/run.sh sets.
var (
	noDirect = strings.Contains(os.Getenv("EXPERIMENT"), "tls")
	noFlows  = strings.Contains(os.Getenv("EXPERIMENT"), "noflows")
	allCold  = strings.Contains(os.Getenv("EXPERIMENT"), "cold")
)

// DialDelay is the time that the lab's distances add to a handshake.
var DialDelay = func(quorum.PublicKey) time.Duration { return 0 }

// chill closes every connection to a stranger, and forgets every key agreed with one, soon after an exchange.
func (t *Transport) chill() {
	for allCold && t.sleep(250*time.Millisecond) {
		t.trim()
		t.mu.Lock()
		t.udp.post.Forget(time.Now().Add(-t.limits.strangerIdle))
		t.mu.Unlock()
	}
}
