package bench

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func delayedPair(out, in time.Duration) (near, far net.Conn) {
	inner, far := net.Pipe()
	after := func(d time.Duration) func() time.Time { return func() time.Time { return time.Now().Add(d) } }
	return delay(inner, after(out), after(in)), far
}

func TestDelay(t *testing.T) {
	const out, in = 30 * time.Millisecond, 70 * time.Millisecond
	run := func(name string, test func(t *testing.T, near, far net.Conn)) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := delayedPair(out, in)
				test(t, near, far)
				_, _ = near.Close(), far.Close()
				time.Sleep(time.Second)
			})
		})
	}
	run("EachByteTakesItsTime", func(t *testing.T, near, far net.Conn) {
		for _, way := range []struct {
			from, to net.Conn
			takes    time.Duration
		}{{near, far, out}, {far, near, in}} {
			start := time.Now()
			go func() {
				for i := range byte(5) {
					_, _ = way.from.Write([]byte{i})
					time.Sleep(time.Millisecond)
				}
			}()
			for i := range byte(5) {
				got := make([]byte, 9)
				n, err := way.to.Read(got)
				if took := time.Since(start) - time.Duration(i)*time.Millisecond; err != nil || n != 1 || got[0] != i || took != way.takes {
					t.Fatalf("byte %d is %v after %v: %v", i, got[:n], took, err)
				}
			}
		}
	})
	run("WhatWasWrittenOutlastsClosing", func(t *testing.T, near, far net.Conn) {
		sent := bytes.Repeat([]byte("0123456"), 1<<10)
		go func() { _, _ = near.Write(sent); _ = near.Close() }()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d bytes arrived: %v", len(got), err)
		}
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("reading after closing: %v", err)
		}
	})
	run("MoreThanFitsOnTheLineComesWhole", func(t *testing.T, near, far net.Conn) {
		sent := bytes.Repeat([]byte("0123456"), mostInFlight/4)
		go func() { _, _ = far.Write(sent); _ = far.Close() }()
		if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d bytes arrived: %v", len(got), err)
		}
	})
}
