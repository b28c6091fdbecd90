//go:build !linux

package rawio

import "time"

// Alarm is, beyond Linux, one of Go's timers.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an alarm that is not set. Ring must not block, and may also be called for nothing.
func NewAlarm(ring func()) (*Alarm, error) { return &Alarm{time.AfterFunc(0, ring)}, nil }

// Set makes the alarm ring after a while, and not when it was set for.
func (a *Alarm) Set(after time.Duration) { a.timer.Reset(after) }

// Stop unsets the alarm.
func (a *Alarm) Stop() { a.timer.Stop() }

// Close releases the alarm.
func (a *Alarm) Close() error {
	a.Stop()
	return nil
}
