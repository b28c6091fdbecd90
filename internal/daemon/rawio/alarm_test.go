package rawio_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

func TestAlarmRingsEachTimeItIsSet(t *testing.T) {
	rung := make(chan struct{}, 1)
	alarm, err := rawio.NewAlarm(func() {
		select {
		case rung <- struct{}{}:
		default:
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	for i := range 2000 {
		after := time.Duration(i%20-2) * 10 * time.Microsecond
		due := time.Now().Add(after)
		alarm.Set(time.Hour)
		alarm.Set(after)
		for waiting := true; waiting; waiting = time.Now().Before(due) {
			select {
			case <-rung:
			case <-time.After(time.Minute):
				t.Fatalf("setting %d was lost", i)
			}
		}
	}
}
