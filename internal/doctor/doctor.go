// Package doctor checks what a node needs from its machine: a disk, a clock, a network, and a section with a quorum.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/daemon/transport"
)

const (
	timeout = 8 * time.Second
	// minFree leaves the store room to compact.
	minFree = 256 << 20
	// Every message waits for two syncs in turn, so a slower disk would seldom be part of a quorum.
	slowSync   = 50 * time.Millisecond
	syncTrials = 9
	// Clocks are compared by HTTP dates, which are in whole seconds.
	clockSlack = 5 * time.Second
	clockPeers = 9
)

// Verdict is how a check came out.
type Verdict string

// The verdicts.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warning"
	Failed  Verdict = "failed"
)

// Finding is the result of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	Hint    string  `json:"hint,omitempty"`
}

// Examine checks the machine of a node, which may be running with its API at one of some URLs.
func Examine(ctx context.Context, config node.Config, urls []string) ([]Finding, error) {
	c, err := newCaller(config.Network)
	if err != nil {
		return nil, err
	}
	defer c.close()
	absent := c.findOwn(ctx, config.Dir, urls)
	doors := slices.Concat(config.Network.Latest().Contacts(), config.Seeds)
	witnesses := slices.Clone(doors)
	for _, member := range c.status.Members() {
		witnesses = append(witnesses, member.Contact)
	}
	witnesses = slices.DeleteFunc(witnesses, func(w chain.Contact) bool { return w.Key == c.status.Node.Key || w.API == "" })

	checks := []check{
		onDisk("key", func() Finding { return key(config.Dir, config.Network) }),
		onDisk("space", func() Finding { return space(string(config.Dir), config.DiskBytes-c.status.Bytes) }),
		onDisk("sync", func() Finding { return syncs(string(config.Dir), c.status.Stalled) }),
		func(ctx context.Context) Finding {
			return clock(offsets(ctx, c.guarded.web, witnesses), config.Network.Params.Skew)
		},
		func(ctx context.Context) Finding { return outbound(ctx, c.stranger, doors) },
	}
	if absent != nil {
		unchecked := Finding{"inbound", Warning, "not checked, as " + absent.Error(), absentHint}
		return append(runAll(ctx, checks...), unchecked), nil
	}
	if c.status.Bare() {
		return append(runAll(ctx, checks...), c.section(ctx)), nil
	}
	return runAll(ctx, append(checks, c.inbound, c.api, c.section)...), nil
}

const absentHint = "start the node, and run this again with the node's flags"

type check func(context.Context) Finding

// onDisk fails a check that has not ended with its context, since a call to a stalled disk cannot be cancelled.
func onDisk(name string, examine func() Finding) check {
	return func(ctx context.Context) Finding {
		found := make(chan Finding, 1)
		go func() { found <- examine() }()
		select {
		case finding := <-found:
			return finding
		case <-ctx.Done():
			return Finding{name, Failed, fmt.Sprintf("the disk has stalled: the check did not end in %v", timeout), StalledHint}
		}
	}
}

func runAll(ctx context.Context, checks ...check) []Finding {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	findings := make([]Finding, len(checks))
	var group sync.WaitGroup
	for i, check := range checks {
		group.Go(func() { findings[i] = check(ctx) })
	}
	group.Wait()
	return findings
}

func key(dir node.Dir, network *chain.Network) Finding {
	switch secret, err := node.ReadKey(dir.KeyFile()); {
	case errors.Is(err, os.ErrNotExist):
		return Finding{"key", OK, "none yet; the node makes one when it starts", ""}
	case err != nil:
		return Finding{"key", Failed, err.Error(), ""}
	default:
		for _, anchor := range network.Latest().Anchors {
			if signer, err := node.ReadKey(dir.AnchorFile()); anchor.Key == secret.Public() && (err != nil || signer.Public() != anchor.Signer) {
				return Finding{"key", Failed, "this node is an anchor, but lacks that anchor's key", "put it back as " + dir.AnchorFile() + ", or revise the network file"}
			}
		}
		return Finding{"key", OK, fmt.Sprintf("%.8s, private to its owner", secret.Public()), ""}
	}
}

// space checks that the disk has room, and enough for the node to reach its cap.
func space(dir string, toCap int64) Finding {
	made := rawio.MakeDir(dir, 0o700)
	usage, err := store.Disk().GetDiskUsage(dir)
	if err = errors.Join(made, err); err != nil {
		return Finding{"space", Failed, err.Error(), "choose another --dir"}
	}
	free := usage.AvailBytes
	detail := humanize.Bytes(free) + " free"
	switch {
	case free < minFree:
		return Finding{"space", Failed, detail, "make room: a node whose disk is full takes no new mail"}
	case toCap > 0 && free < 2*uint64(toCap):
		return Finding{"space", Warning, detail + ", which could run out before the cap is reached", "set --disk to at most half of what is free"}
	}
	return Finding{"space", OK, detail, ""}
}

// syncs does not write to a disk that the node has found stalled. The kernel would keep the process until the write ended.
func syncs(dir string, stalled time.Duration) Finding {
	if stalled > 0 {
		return Finding{"sync", Failed, fmt.Sprintf("the node has waited %v for the disk", stalled.Round(time.Second)), StalledHint}
	}
	took, err := timeSyncs(dir)
	if err != nil {
		return Finding{"sync", Failed, err.Error(), "the node must be able to write to " + dir}
	}
	detail := fmt.Sprintf("a synced write takes %v", took.Round(10*time.Microsecond))
	if took > slowSync {
		return Finding{"sync", Warning, detail, "use a solid-state disk if you can"}
	}
	return Finding{"sync", OK, detail, ""}
}

func timeSyncs(dir string) (time.Duration, error) {
	if err := rawio.MakeDir(dir, 0o700); err != nil {
		return 0, err
	}
	file, err := os.CreateTemp(dir, ".doctor")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	took := make([]time.Duration, syncTrials)
	for i := range took {
		start := time.Now()
		_, err := file.Write(make([]byte, 4096))
		if err = errors.Join(err, file.Sync()); err != nil {
			return 0, err
		}
		took[i] = time.Since(start)
	}
	return median(took), nil
}

// offsets returns how far this machine's clock is ahead of each of some other nodes'.
func offsets(ctx context.Context, web http.RoundTripper, others []chain.Contact) (found []time.Duration) {
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, other := range others[:min(len(others), clockPeers)] {
		group.Go(func() {
			request, err := http.NewRequestWithContext(ctx, http.MethodHead, other.API, nil)
			if err != nil {
				return
			}
			response, err := web.RoundTrip(request)
			if err != nil {
				return
			}
			defer response.Body.Close()
			if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
				mu.Lock()
				defer mu.Unlock()
				found = append(found, time.Since(date))
			}
		})
	}
	group.Wait()
	return found
}

func clock(offsets []time.Duration, skew time.Duration) Finding {
	const hint = "turn on time synchronisation, as with `timedatectl set-ntp true`"
	if len(offsets) == 0 {
		return Finding{"clock", Warning, "not checked, as no other node told its time", ""}
	}
	offset, direction := median(offsets).Round(time.Second), "ahead of"
	if offset < 0 {
		offset, direction = -offset, "behind"
	}
	detail := fmt.Sprintf("%v %s other nodes (median of %d)", offset, direction, len(offsets))
	switch {
	case offset <= clockSlack:
		return Finding{"clock", OK, fmt.Sprintf("agrees with other nodes (median of %d)", len(offsets)), ""}
	case offset > skew/2:
		return Finding{"clock", Failed, detail, hint}
	}
	return Finding{"clock", Warning, detail, hint}
}

func outbound(ctx context.Context, stranger *transport.Identity, doors []chain.Contact) Finding {
	failures := make([]error, len(doors))
	var group sync.WaitGroup
	for i, door := range doors {
		group.Go(func() { failures[i] = stranger.Check(ctx, door) })
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	detail := fmt.Sprintf("%d of %d anchors and seeds answer", len(doors)-len(failures), len(doors))
	switch len(failures) {
	case 0:
		return Finding{"outbound", OK, detail, ""}
	case len(doors):
		return Finding{"outbound", Failed, fmt.Sprintf("%s: %v", detail, failures[0]), "check the network file and the firewall, or add a --seed"}
	}
	return Finding{"outbound", Warning, fmt.Sprintf("%s: %v", detail, failures[0]), ""}
}

func median(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[len(values)/2]
}
