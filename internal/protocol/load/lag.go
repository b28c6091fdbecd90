// Package load owns the signals of load, the timeouts that follow from the lag, how long batches wait (utilization.go),
// and the budgets for retries (budget.go).
//
// Slow and broken cannot be told apart, so nothing here tries. The lag is how long work
// waits for a CPU: this node's own, or that of the median voter in its rounds, which a third
// of the members can neither raise nor hide. Neither distance nor an outage raises it.
package load

import (
	"slices"
	"time"
)

const (
	// Calm is the lag up to which a machine has time to spare.
	Calm = 5 * time.Millisecond
	// Busy is the lag from which a section takes less new mail.
	Busy = 60 * time.Millisecond
	// A batch waits gain times the lag beyond Calm, so that load buys efficiency. The lag counts up to most.
	gain = 20
	most = 2 * Busy
	// baseTimeout is well over two rounds and the way between them, anywhere on Earth.
	baseTimeout = time.Second
	// Beyond most, a timeout grows by what so many frames in a row wait. A timeout that stopped growing would add work without end.
	waitsInARow = 6
	// One turn moves the node's own lag by at least a weight-th of the way. A long wait leaves
	// time for few turns, so it moves it further: by half if the way is halfWay. It counts up to longestWait.
	weight      = 16
	halfWay     = 2 * time.Second
	longestWait = 5 * time.Second
	// For the mean every wait counts, up to onePause, and a short one by half if the last turn is meanMemory ago.
	// The peak halves in peakHalfLife, and has a margin on what is beyond Calm.
	onePause     = baseTimeout / 2
	meanMemory   = 2 * time.Second
	peakHalfLife = 5 * time.Second
	peakMargin   = 3
	// Beyond a peak of loaded a node signs that it is. The section's word counts for attestedFor, which outlasts its renewal.
	loaded, attestedFor = Busy / 2, 20 * time.Second
	// A lone wait of over leastPause is a pause: starved machines have shorter ones. After pauseFades its peak is gone.
	leastPause, pauseFades = 2 * longestWait, 4 * peakHalfLife
	// A shorter one, beyond onePause, was a pause too if no turn has had to wait in pauseProved after it.
	pauseProved = baseTimeout

	// QuickSync is the longest sync for which the fixed times leave room.
	// A slower one counts beyond longestSync only as far as the one before it was slow too, since one may be a stall.
	QuickSync   = 100 * time.Millisecond
	longestSync = 10 * time.Second
	// A promise waits for the sync that is under way and then for its own, and so does the answer to it.
	syncsInARow = 4
	// SlowestDisk is the most that one member's disk adds to a first wait.
	SlowestDisk = syncsInARow * longestSync
)

// Gauge follows one node and its section. The zero Gauge reads zero.
type Gauge struct {
	own, section    reading
	backlog         reading       // what late mail counts as
	mean, highest   reading       // of all the waits, single ones included; and the highest lag or mean of late
	last            time.Duration // the wait of the turn before
	rounds          [2]reading    // the median waits in the node's last rounds
	disk            reading       // the slowest sync of late, beyond QuickSync
	lastSync        reading       // the last sync that was slow
	machine, voters usage         // of its own machine, and of the median voter in its last round
	excess          float64       // of the first over the second
	attested        time.Time     // the start of the last period for which the section has said that it is busy
	resumed         time.Time     // from when the last lone wait counts as a pause, unless its work has had to wait since
}

// reading is a lag that fades when nothing renews it.
type reading struct {
	lag time.Duration
	at  time.Time
}

func (r reading) read(now time.Time) time.Duration {
	return r.lag >> min(max(now.Sub(r.at), 0)/Timeout(r.lag), 63)
}

// Waited notes how long one of the node's turns had to wait. The steady lag counts only what two in a row
// have waited, so a single pause for a sync or a collection of garbage moves just the mean and the peak.
func (g *Gauge) Waited(now time.Time, wait time.Duration) {
	g.notePause(now, wait)
	lag := g.own.read(now)
	way := min(wait, g.last, longestWait) - lag
	share := shareOf(way)
	if since := now.Sub(g.own.at); way < 0 && since > 0 {
		share = max(share, float64(since)/float64(since+baseTimeout)) // however few turns an idle node takes
	}
	g.own, g.last = reading{lag + time.Duration(float64(way)*share), now}, wait
	mean := g.mean.read(now)
	way = min(wait, onePause) - mean
	share = shareOf(way)
	if since := now.Sub(g.mean.at); way < 0 && since > 0 {
		share = max(share, float64(since)/float64(since+meanMemory))
	}
	g.mean = reading{mean + time.Duration(float64(way)*share), now}
	g.notePeak(now)
}

// notePause tells a pause from load: it is one long wait between calm turns, of a node that felt no load before.
func (g *Gauge) notePause(now time.Time, wait time.Duration) {
	lone := g.last <= Calm && !g.Attests(now)
	switch {
	case wait > leastPause && lone:
		g.resumed = now
	case wait > onePause && lone:
		g.resumed = now.Add(pauseProved)
	case wait > loaded:
		g.resumed = time.Time{}
	}
}

func shareOf(way time.Duration) float64 {
	return max(1.0/weight, float64(way.Abs())/float64(way.Abs()+halfWay))
}

// Voted notes how long a round's proposal waited at each of a quorum. It sorts them.
// The section's lag rises once two rounds of three agree, and falls by half in each.
func (g *Gauge) Voted(now time.Time, waits []time.Duration) {
	rounds := [...]time.Duration{median(waits), g.rounds[0].read(now), g.rounds[1].read(now)}
	g.rounds = [...]reading{{min(rounds[0], most), now}, g.rounds[0]}
	g.section = reading{max(min(median(rounds[:]), most), g.section.read(now)/2), now}
	g.notePeak(now)
}

// Synced notes how long a sync took. Its thread has also had to wait for a CPU, which the lag counts already.
func (g *Gauge) Synced(now time.Time, took time.Duration) {
	believed := longestSync
	if inARow := now.Sub(g.lastSync.at) <= 2*took; inARow {
		believed = max(believed, g.lastSync.lag)
	}
	g.lastSync = reading{took, now}
	if slow := min(took-g.own.read(now), believed) - QuickSync; slow >= g.disk.read(now) {
		g.disk = reading{slow, now}
	}
}

// Disk returns how much longer an exchange of promises takes on disks as slow as this node's.
// It is no part of the lag, since a slow disk is no reason to take less mail: one sync serves any amount.
func (g *Gauge) Disk(now time.Time) time.Duration { return syncsInARow * g.disk.read(now) }

// Prompt reports whether the median voter had time to spare for a proposal. It sorts their waits.
func Prompt(waits []time.Duration) bool { return median(waits) <= Calm }

func median(waits []time.Duration) time.Duration {
	slices.Sort(waits)
	return waits[len(waits)/2]
}

// Read returns the steady lag, which single waits do not move.
func (g *Gauge) Read(now time.Time) time.Duration {
	return max(g.own.read(now), g.section.read(now), g.backlog.read(now))
}

// Starved reports whether the node's own work waits for longer than a calm section's timeout.
func (g *Gauge) Starved(now time.Time) bool { return g.own.read(now) > baseTimeout }

// VotersKeepUp reports whether the node has had two rounds since some time, and the median voter was not busy in the last two.
func (g *Gauge) VotersKeepUp(since time.Time) bool {
	return g.rounds[1].at.After(since) && max(g.rounds[0].lag, g.rounds[1].lag) < Busy
}

// Mean returns the lag with single waits counted too. It rises sooner on an overloaded machine, but also after any one
// long turn.
func (g *Gauge) Mean(now time.Time) time.Duration { return max(g.Read(now), g.mean.read(now)) }

// Peak returns the lag that others on such machines may have. A kernel is quick to run a process that mostly sleeps, and
// gives a busy one only its share. So on an overloaded machine a follower waits now and then, while its leader waits
// all the time. A follower that went by its own lag would keep doing the leader's work over again, and so fill the
// machine for good.
func (g *Gauge) Peak(now time.Time) time.Duration {
	return max(g.Read(now), min(Calm+peakMargin*(g.recent(now)-Calm), most))
}

func (g *Gauge) notePeak(now time.Time) {
	if lag := min(g.Mean(now), most); lag >= g.recent(now) {
		g.highest = reading{lag, now}
	}

}

// recent returns what is left of the highest lag.
func (g *Gauge) recent(now time.Time) time.Duration {
	return fade(g.highest.lag, max(now.Sub(g.highest.at), 0), peakHalfLife)
}

// fade returns what is left of a duration after some time. It falls in a straight line from one halving to the next.
func fade(d, since, halfLife time.Duration) time.Duration {
	d >>= min(since/halfLife, 63)
	return d - time.Duration(float64(d)*float64(since%halfLife)/float64(2*halfLife))
}

// Stretch is how much longer a batch waits at some lag.
func Stretch(lag time.Duration) time.Duration { return gain * max(min(lag, most)-Calm, 0) }

// Timeout is how long anything on the message path is waited for. It grows by what two batches wait.
func Timeout(lag time.Duration) time.Duration {
	return baseTimeout + 2*Stretch(lag) + waitsInARow*max(lag-most, 0)
}

// Attested notes that over a third of the members have signed that they were loaded, in a period from some time.
func (g *Gauge) Attested(period time.Time) { g.attested = period }

// Lagging reports whether this node's work, or its median voter's, has lately had to wait. A member that mostly sleeps
// is run promptly until its machine is quite full, so on a crowded machine the section's word is enough.
func (g *Gauge) Lagging(now time.Time) bool {
	return g.waits(now) || g.machine.Utilization >= crowded && g.holdsWord(now)
}

// Crowded reports whether the node is Lagging, and its machine still has no CPU to spare. A node that only waits for
// others is run promptly there, so its own lag says nothing of how long their work takes.
func (g *Gauge) Crowded(now time.Time) bool {
	return g.machine.Utilization >= crowded && g.Lagging(now)
}

func (g *Gauge) waits(now time.Time) bool { return g.Peak(now) > loaded }

func (g *Gauge) holdsWord(now time.Time) bool { return now.Sub(g.attested) < attestedFor }

// Attests reports whether the node should sign that it is loaded: its work has had to wait, and not just from a pause.
// The word slows clients for up to a minute, which would cost mail its 30 s after an outage on idle machines.
func (g *Gauge) Attests(now time.Time) bool {
	paused := !g.own.at.Before(g.resumed) && now.Sub(g.resumed) <= pauseFades
	return g.waits(now) && (!paused || g.Read(now) > loaded)
}

// Loaded reports whether the node is Lagging, or the section has signed that it is busy. An answer is then more likely late than
// lost, though a member on a calm machine feels nothing. A hostile third and one honest member can give that word, so
// nothing that accepted mail needs may go by it.
func (g *Gauge) Loaded(now time.Time) bool {
	return g.Lagging(now) || g.holdsWord(now)
}

// Timeout is how long anything on the message path is waited for at present.
func (g *Gauge) Timeout(now time.Time) time.Duration { return Timeout(g.Peak(now)) }
