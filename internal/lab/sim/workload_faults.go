package sim

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

// direct carries out the churn and the faults, each at its time.
func (r *runner) direct() {
	at, draws, ok := r.Director.Next()
	if !ok {
		return
	}
	r.w.after(r.Zero.Add(at).Sub(r.w.Now()), func() {
		var sections []workload.Section
		if draws && r.Plan.Machines <= 1 {
			sections = r.survey()
		}
		r.act(r.Director.Step(sections))
		r.direct()
	})
}

// survey returns the sections as they are now, after asking one member of each.
func (r *runner) survey() []workload.Section {
	for _, section := range r.Sections() {
		trial.Canvass(section, func(key quorum.PublicKey) (call.Status, bool) {
			if n := r.w.byKey[key]; n != nil && !n.hostile && !n.leaving {
				return r.ask(n)
			}
			return call.Status{}, false
		})
	}
	return r.Sections()
}

func (r *runner) act(action workload.Action) {
	for _, booked := range action.Nodes {
		if action.Do == workload.Join {
			r.bySlot = append(r.bySlot, r.newcomer(booked))
		}
		switch n := r.bySlot[booked.Slot]; action.Do {
		case workload.Leave:
			n.Leave()
		case workload.Crash:
			n.stop(false)
			n.gone = true
		case workload.Kill:
			n.stop(false)
		case workload.Restart:
			r.restart(booked, r.Plan.Faults[action.Fault].Disk)
		}
		r.adjust(booked)
	}
	if slices.Contains([]workload.Verb{workload.Partition, workload.Heal, workload.Restart}, action.Do) {
		r.cut()
	}
	if action.Do.Strains() || action.Do == workload.Heal {
		r.strain()
	}
	r.Enacted(action, len(action.Nodes), r.w.Now())
}

// starvedShare is about what the nodes of a real machine keep of its CPU beside the lab's busy loops.
const starvedShare = 0.25

// strain makes the machines as slow as the director's books have them.
func (r *runner) strain() {
	for slot, n := range r.bySlot {
		n.drag = r.strainOf(slot).Sync
	}
	if r.rig.CoresFrom > 0 { // they still have plenty
		return
	}
	for machine, h := range r.w.fleet.hosts {
		h.setCores(r.rig.Cores)
		h.speed *= r.Plan.Hardware.Speed(machine, len(r.w.fleet.hosts))
		if r.Director.Strain(machine).Starved {
			h.speed *= starvedShare
		}
	}
}

func (r *runner) strainOf(slot int) workload.Strain {
	machine, _ := r.deal.Node(slot)
	return r.Director.Strain(machine)
}

// newcomer starts a node with an empty disk, in place of any other at its slot's endpoint.
func (r *runner) newcomer(booked *workload.Node) *Node {
	w, endpoint := r.w, r.w.endpoint(booked.Slot)
	r.slots = append(r.slots, booked.Slot)
	delete(w.fabric.listeners, endpoint)
	n := w.addNode(booked.Secret, endpoint, w.pool.NewMemory())
	n.aim, n.drag = booked.Within, r.strainOf(booked.Slot).Sync
	n.Start()
	return n
}

func (r *runner) restart(booked *workload.Node, disk workload.Disk) {
	n := r.bySlot[booked.Slot]
	n.stop(false)
	n.orders = nil // adjust gives them again
	switch disk {
	case workload.Empty:
		n.gone, r.bySlot[booked.Slot] = true, r.newcomer(booked)
		return
	case workload.RolledBack:
		n.RollBack()
	}
	n.Start()
}

// adjust makes a running node paused or hostile, as the director's books have it.
func (r *runner) adjust(booked *workload.Node) {
	n := r.bySlot[booked.Slot]
	if !n.Up() {
		return
	}
	own := func() chain.Ref {
		status, _ := n.Status()
		return status.Ref
	}
	for _, fault := range booked.Attacks[len(n.orders):] {
		n.turnHostile(r.Order(r.Plan.Faults[fault], own, r.w.Now()))
	}
	if booked.Paused {
		n.paused = true
	} else {
		n.resume()
	}
}

// turnHostile gives a running node an order, without restarting it.
func (n *Node) turnHostile(order attack.Order) {
	n.disk.settled()
	n.hostile, n.orders = true, append(n.orders, order)
	if attacker, armed := n.machine.(*attack.Machine); armed {
		attacker.Obey(order)
	} else {
		n.machine = n.arm(n.config(), n.disk, n.machine)
	}
	n.input(core.Lost{}) // losing nobody starts a turn
}

// cut puts the director's partitions in force.
func (r *runner) cut() {
	r.w.fabric.cuts = nil
	for _, keys := range r.Director.Cuts() {
		c := &cut{inside: map[*Node]bool{}, mute: true, deaf: true}
		for _, key := range keys {
			c.inside[r.w.byKey[key]] = true
		}
		r.w.fabric.cuts = append(r.w.fabric.cuts, c)
	}
}
