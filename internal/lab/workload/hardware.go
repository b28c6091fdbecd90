package workload

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Hardware is what separate machines have and loopback lacks. The zero Hardware adds nothing.
type Hardware struct {
	// Cores are those of each machine. A lone host pins each machine's nodes to so many of its own.
	Cores int `json:"cores,omitempty"`
	// Packet is the CPU time that a node pays for each packet that it sends or receives.
	Packet Microseconds `json:"packet_us,omitempty"`
	// Jitter is the mean of an exponential delay, which is added to each packet's.
	Jitter Milliseconds `json:"jitter_ms,omitempty"`
	// Loss is the share of packets that TCP must retransmit.
	Loss float64 `json:"loss,omitempty"`
	// Sync is the mean of an exponential delay, which is added to each sync.
	Sync Milliseconds `json:"sync_ms,omitempty"`
	// Spread is the standard deviation of the logarithm of the machines' speeds. Only the simulator has it.
	Spread float64 `json:"spread,omitempty"`
	// Slowdown, if set, is how many times longer than its price all work takes, but for packets. Only the simulator has it.
	Slowdown float64 `json:"slowdown,omitempty"`
	// Strangers, if set, is how many connections a node keeps to distant nodes.
	// With few, a small network makes handshakes as often as a large one.
	Strangers int `json:"strangers,omitempty"`
}

// Milliseconds is a length of time.
type Milliseconds float64

// Duration converts m.
func (m Milliseconds) Duration() time.Duration { return time.Duration(m * 1e6) }

// Microseconds is a length of time.
type Microseconds float64

// Duration converts m.
func (m Microseconds) Duration() time.Duration { return time.Duration(m * 1e3) }

// profiles are fitted to runs on separate virtual machines: see journal/honest-lab.md.
var profiles = map[string]Hardware{
	// The second core of such a machine went to its tunnels and its hypervisor.
	"vm2": {Cores: 1, Packet: 20, Jitter: 2, Loss: 0.004, Sync: 1},
	// Such a machine in full, as 260 of them measured: see journal/the-climb.md.
	"tunnelled": {Cores: 2, Packet: 300, Jitter: 2, Loss: 0.0004, Sync: 1, Spread: 0.22, Slowdown: 3},
	"vm1":       {Cores: 1, Packet: 350, Jitter: 2, Loss: 0.004, Sync: 1, Spread: 0.27},
}

// Profile returns the hardware of a kind of real machine.
func Profile(name string) (Hardware, error) {
	h, ok := profiles[name]
	if !ok {
		return h, fmt.Errorf("there is no hardware %q: want one of %v", name, slices.Sorted(maps.Keys(profiles)))
	}
	return h, nil
}

const (
	// ConnectionPackets open and close a connection, at each of its ends.
	ConnectionPackets = 5
	// leastTimeout is what Linux adds to the round trip, at least, before it retransmits.
	leastTimeout = 200 * time.Millisecond
	// mostLoss keeps the doubling timeouts finite. TCP is of no use beyond it.
	mostLoss = 0.25
)

// Delay draws how much later than usual a packet arrives, on a path with some round trip. A lost packet waits for
// TCP's timeout, which doubles with each loss. The caller must not let later packets of its connection pass it.
func (h *Hardware) Delay(random *rand.Rand, roundTrip time.Duration) time.Duration {
	delay := exponential(random, h.Jitter)
	for timeout := roundTrip + leastTimeout; h.Loss > 0 && random.Float64() < h.Loss; timeout *= 2 {
		delay += timeout
	}
	return delay
}

// Speed returns that of one of some machines, against the median's. They take the normal quantiles, fastest first.
func (h *Hardware) Speed(machine, machines int) float64 {
	return math.Exp(h.Spread * math.Sqrt2 * math.Erfinv(1-float64(2*machine+1)/float64(machines)))
}

// SyncDelay draws how much longer a sync takes.
func (h *Hardware) SyncDelay(random *rand.Rand) time.Duration { return exponential(random, h.Sync) }

// exponential draws nothing if the mean is zero, so that the rest of a seeded run stays as it is.
func exponential(random *rand.Rand, mean Milliseconds) time.Duration {
	if mean == 0 {
		return 0
	}
	return (mean * Milliseconds(random.ExpFloat64())).Duration()
}

// SetHardware replaces the workload's hardware, if that suits it.
func (w *Workload) SetHardware(h Hardware) error {
	var p problems
	w.Hardware = h
	w.checkHardware(&p)
	return p.err()
}

func (w *Workload) checkHardware(p *problems) {
	h := &w.Hardware
	p.require(min(h.Cores, h.Strangers) >= 0 && h.Packet >= 0 && min(h.Jitter, h.Sync) >= 0, "hardware: a figure is negative")
	p.require(h.Spread >= 0 && h.Spread <= 1, "hardware: spread must be from 0 to 1")
	p.require(h.Slowdown >= 0, "hardware: slowdown is negative")
	p.require(h.Loss >= 0 && h.Loss <= mostLoss, "hardware: loss must be from 0 to %v", mostLoss)
	p.require(h.Cores == 0 || w.Machines > 0, "hardware: cores need a number of machines, which `lanternet-lab scale` sets")
}

// Strain is what faults are doing to a machine. It stops no node, and so excuses no late mail.
type Strain struct {
	Starved bool          // other programs take most of its CPU
	Sync    time.Duration // is added to each sync
}

// Strains reports whether v acts on machines, and leaves their nodes running.
func (v Verb) Strains() bool { return v == Starve || v == SlowDisk }

// onlyStrains reports whether no fault does more to a group than to strain its machines.
func (w *Workload) onlyStrains(group string) bool {
	return !slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Group == group && f.Do != Heal && !f.Do.Strains() })
}

// strain books a fault against the machines of its group.
func (d *Director) strain(f Fault) {
	s := d.strains[f.Group]
	switch f.Do {
	case Starve:
		s.Starved = true
	case SlowDisk:
		s.Sync = f.Sync.Duration()
	case Heal:
		s = Strain{}
	}
	d.strains[f.Group] = s
}

// Strain returns what all faults together are doing to a machine.
func (d *Director) Strain(machine int) (sum Strain) {
	for group, s := range d.strains {
		if slices.Contains(d.machines[group], machine) {
			sum = Strain{sum.Starved || s.Starved, sum.Sync + s.Sync}
		}
	}
	return sum
}
