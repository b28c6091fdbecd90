package doctor

import (
	"testing"
	"testing/synctest"
)

func TestACheckOfAStalledDiskFailsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := make(chan struct{})
		defer close(thaw)
		findings := runAll(t.Context(),
			onDisk("sync", func() Finding { <-thaw; return Finding{Verdict: OK} }),
			onDisk("key", func() Finding { return Finding{Verdict: OK} }))
		if findings[0].Check != "sync" || findings[0].Verdict != Failed || findings[1].Verdict != OK {
			t.Errorf("it found %v", findings)
		}
	})
}
