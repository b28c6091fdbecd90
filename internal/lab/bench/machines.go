package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// machines are those that this host stands for. A lone host stands for all of a workload's, and one of many for itself.
type machines struct {
	deal *workload.Deal
	// cpus has the cores of each machine, by its number. With none, its nodes have all of the host's.
	cpus map[int][]int
	// apart says that a lone host gives each machine cores of its own.
	apart  bool
	began  time.Time
	packet time.Duration  // the price at present
	hogs   map[int]func() // each ends the starving of one
}

// nodeCPUs returns the cores that the nodes of a run are to use, or none if they may use all.
func nodeCPUs(w *workload.Workload, options *Options) ([]int, error) {
	needed, given := w.Machines*w.Hardware.Cores, options.NodeCPUs
	starves := slices.ContainsFunc(w.Faults, func(f workload.Fault) bool { return f.Do == workload.Starve })
	switch {
	case options.Share != nil:
		return given, nil
	case needed == 0 && starves:
		return nil, errors.New("a machine can be starved only if it has cores of its own: set hardware.cores")
	case needed == 0 || len(given) == needed:
		return given, nil
	case len(given) > 0:
		return nil, fmt.Errorf("%d machines take %d cores, and the nodes were given %d", w.Machines, needed, len(given))
	}
	own := process.OwnCPUs()
	if len(own) <= needed {
		return nil, fmt.Errorf("%d machines and the load generator take at least %d cores, and there are %d", w.Machines, needed+1, len(own))
	}
	return own[:needed], nil
}

func newMachines(r *run) *machines {
	m := &machines{began: time.Now(), deal: r.share.deal, cpus: map[int][]int{r.share.Index: r.NodeCPUs}, hogs: map[int]func(){}}
	if !r.alone() {
		return m
	}
	cores := r.Plan.Hardware.Cores
	m.deal, m.apart = r.Plan.Deal(max(r.Plan.Machines, 1)), cores > 0
	for machine := range r.Plan.Machines {
		m.cpus[machine] = r.NodeCPUs
		if m.apart {
			m.cpus[machine] = r.NodeCPUs[machine*cores:][:cores]
		}
	}
	return m
}

// of returns the machine of the node at a slot.
func (m *machines) of(slot int) int {
	machine, _ := m.deal.Node(slot)
	return machine
}

// busy returns a clock for each machine that runs while its cores are not idle, whatever has them, a hypervisor included.
// Machines that share their cores count as one.
func (m *machines) busy() []time.Duration {
	cores, now := process.Cores(), time.Since(m.began)
	groups := map[int][]int{0: slices.Collect(maps.Keys(cores))}
	if m.apart {
		groups = m.cpus
	}
	times := make([]time.Duration, len(groups))
	for machine, cpus := range groups {
		for _, cpu := range cpus {
			times[machine] += now - cores[cpu].Idle
		}
	}
	return times
}

// stolen returns the time that a hypervisor has withheld from the nodes' cores, and how many those are.
func (r *run) stolen() (sum time.Duration, count int) {
	cpus := r.NodeCPUs
	if len(cpus) == 0 {
		cpus = process.OwnCPUs()
	}
	for cpu, core := range process.Cores() {
		if slices.Contains(cpus, cpu) {
			sum, count = sum+core.Stolen, count+1
		}
	}
	return sum, count
}

// starve starts or ends the starving of each machine.
func (m *machines) starve(starved func(machine int) bool) error {
	for machine, cpus := range m.cpus {
		switch stop := m.hogs[machine]; {
		case stop != nil && !starved(machine):
			stop()
			delete(m.hogs, machine)
		case stop == nil && starved(machine):
			stop, err := process.Starve(cpus)
			if err != nil {
				return err
			}
			m.hogs[machine] = stop
		}
	}
	return nil
}

// slow gives a node its price for packets, and its disk's delay. The caller holds f.changing.
func (f *fleet) slow(l *life) {
	l.PricePackets(f.machines.packet)
	l.SlowDisk(f.Director.Strain(f.machines.of(l.slot)).Sync)
}

// charge begins the price for packets. Before time 0 it would only make the start slow.
func (f *fleet) charge() error {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.machines.packet = f.Plan.Hardware.Packet.Duration()
	return f.strain()
}

// strain makes the machines as slow as the director's books have them. The caller holds f.changing.
func (f *fleet) strain() error {
	for _, l := range f.all(func(l *life) bool { return !l.Exited() }) {
		f.slow(l)
	}
	return f.machines.starve(func(machine int) bool { return f.Director.Strain(machine).Starved })
}
