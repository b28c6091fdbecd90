package clientcore

import "testing"

// Each reading brings one new letter. A new onlooker first reads all that are in the mailbox.
func TestAnOnlookerIsReplacedInProportionToItsMailbox(t *testing.T) {
	const letters = 100_000
	for name, acknowledged := range map[string]bool{"the mail stays": false, "the mail is acknowledged": true} {
		var l Lookout
		read, waiting := 0, 0
		for range letters {
			if acknowledged {
				waiting = 0
			}
			waiting++
			fresh := 1
			if l.forgotten == nil || l.IsWorn() {
				l.Begin()
				fresh = waiting
			}
			for range fresh {
				l.Pass()
			}
			l.Pause()
			if read += fresh; l.passed > 2*waiting+leastLetters+1 {
				t.Fatalf("%s: it knows of %d letters, of which %d wait", name, l.passed, waiting)
			}
		}
		if read > 3*letters {
			t.Errorf("%s: %d letters are read %d times", name, letters, read)
		}
	}
}
