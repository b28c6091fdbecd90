package gateway

import "syscall"

// limitUnsent does nothing, since Windows has no such option. A slow webhook gets only the time for maxBuffered.
func limitUnsent(_, _ string, _ syscall.RawConn) error { return nil }
