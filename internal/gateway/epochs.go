package gateway

import (
	"context"
	"errors"
)

// A letter may reach the log long after it was made, as when a snapshot is put back. If the deletion of one of its keys has left
// the log by then, nothing outranks it, and the key would come back. No reading before the letter is sent can prevent that.
//
// So each letter names the epoch in which its writer had read the log. An epoch is the stamp of the last deletion before it.
// To write the log anew, a gateway opens an epoch, reads, writes all that is needed, and seals the epoch, which makes all letters of
// earlier ones void. The horizon never passes the seal, so a letter is void before any deletion that its writer missed can go.
//
// A gateway also reads after it writes. Either it then sees the new epoch, and judges anew, or whoever opens that sees its letter.

// These name the entries of the last epoch that was opened, and of the last that was sealed.
const epochKey, sealKey = "#epoch", "#seal"

var errMoved = errors.New("another copy of the gateway has written the log of its keys anew")

// bounds are stamps that only grow. None is later than the next.
type bounds struct{ horizon, seal, epoch uint64 }

// isOpen reports whether letters that count now may yet become void. Nothing is judged by those until they are written anew.
func (b bounds) isOpen() bool { return b.seal < b.epoch }

func boundEntry(key string, stamp uint64) entry {
	return entry{Key: key, Use: stamp, Stage: deleted, Stamp: stamp + 1}
}

func (e *entry) isDeletion() bool {
	return e.Stage == deleted && e.Key != horizonKey && e.Key != sealKey && e.Key != epochKey
}

func (l *keyLog) bound(key string) uint64 {
	e, _ := l.get(key)
	return e.Use
}

func (l *keyLog) bounds() bounds { return bounds{l.horizon(), l.bound(sealKey), l.bound(epochKey)} }

// safeHorizon is nextHorizon, as far as the seal allows.
func (l *keyLog) safeHorizon() uint64 { return min(l.nextHorizon(), l.own.seal) }

// takeIn merges the pages of the last letters, but for the void ones. Those may have been read before their seal.
func (l *keyLog) takeIn(pages []page) {
	for _, p := range pages {
		for i := range p.entries {
			if e := &p.entries[i]; e.Key == sealKey {
				l.floor = max(l.floor, e.Use)
			}
		}
	}
	for i, p := range pages {
		if p.epoch >= l.floor {
			l.merge(p, l.serial-uint64(len(pages)-1-i))
		}
	}
}

// confirm is like read, but returns errMoved if another copy has moved the bounds.
func (l *keyLog) confirm(ctx context.Context) error {
	if err := l.read(ctx); err != nil {
		return err
	}
	if now := l.bounds(); now.horizon > l.own.horizon || now.seal > l.own.seal || now.epoch > l.own.epoch {
		return errMoved
	}
	return nil
}

// openEpoch opens one, unless one is open or nothing has been deleted in the last. It then has every earlier letter whose writer relies on it.
func (l *keyLog) openEpoch(ctx context.Context) error {
	if !l.own.isOpen() {
		for _, e := range l.entries {
			if e.isDeletion() {
				l.own.epoch = max(l.own.epoch, e.Stamp)
			}
		}
		if !l.own.isOpen() {
			return nil
		}
		if err := l.writeAll(ctx, boundEntry(epochKey, l.own.epoch)); err != nil {
			return err
		}
	}
	if err := l.confirm(ctx); err != nil {
		return err
	}
	l.floor = l.own.epoch
	return nil
}

// sealEpoch seals the one that is open, once all that is needed has been written in it.
func (l *keyLog) sealEpoch(ctx context.Context) error {
	if !l.own.isOpen() {
		return nil
	}
	l.own.seal = l.own.epoch
	return l.writeAll(ctx, boundEntry(sealKey, l.own.seal))
}
