package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// session is one run of a device's client.
type session struct {
	*client
	device   *userDevice
	w        *World
	identity clientcore.Identity
	disk     sessionDisk
	jobs     []func() // of the application, which wait for the machine's turn to end
	tasks    []*sessionTask
	dead     bool
	onDeath  []func()
	sender   sessionSender
	reader   sessionReader
	queue    *sessionQueue // takes the reader's letters, unless nil
}

// sessionDisk writes each turn's changes together or not at all, and in order.
type sessionDisk struct {
	store    *clientStore
	attached []func(*clientStore) // go with the next turn's records
	savers   []func()             // wait for those to be synced
	unsynced [][]func(*clientStore)
	failing  bool // the next sync fails, whether or not it has written
}

func (d *sessionDisk) write(turns int) {
	for _, change := range slices.Concat(d.unsynced[:turns]...) {
		change(d.store)
	}
	d.unsynced = d.unsynced[turns:]
}

// sessionTask is the Owner of a task.
type sessionTask struct {
	clientcore.Task
	arrived  func(clientcore.Arrived)
	finished func(error)
	what     string
	over     bool
}

func (d *userDevice) start() {
	w := d.w
	s := &session{device: d, w: w, disk: sessionDisk{store: d.store}}
	s.identity = clientcore.Identity{
		Secret: d.secret, Resend: resendAfter, Acking: clientcore.AsListed,
		Durable: true, Recall: true, Holds: d.holds,
	}
	config := clientcore.Config{Home: &s.identity, Seeds: []string{w.anyNode().Contact.API, bootstrap}}
	for _, key := range slices.Sorted(maps.Keys(d.store.records)) {
		config.Saved = append(config.Saved, clientcore.Record{Key: []byte(key), Value: d.store.records[key]})
	}
	s.client = w.newClient(d.name, caller{w.fleet.clientHost(), w.fabric.newPlace()}, nil, config)
	s.keep, s.downlink, d.session = s.take, d.downlink, s
	s.machine.ListAs(&s.identity, d.rule)
	s.reader.open(s)
	s.sender.open(s, must(s.machine.Restore(&s.identity, config.Saved)))
	if d.dice.chance(0.5) { // as the commands do, and not every program
		s.step(clientcore.Connect{Task: s.newTask("connect", func(error) {})})
	}
	if d.started != nil {
		d.started(s)
	}
	s.queueTurn()
}

// do has the application act once the machine is between turns, and has been heard.
func (s *session) do(job func()) {
	if s.jobs = append(s.jobs, job); len(s.jobs) == 1 {
		s.w.after(0, s.work)
	}
}

func (s *session) work() {
	if s.busy && !s.dead {
		s.w.after(time.Millisecond, s.work)
		return
	}
	for ; len(s.jobs) > 0 && !s.dead; s.jobs = s.jobs[1:] {
		s.jobs[0]()
	}
}

// step gives the machine inputs from within a job. Their effects come with the next turn.
func (s *session) step(inputs ...clientcore.Input) {
	for _, input := range inputs {
		s.machine.Step(s.w.Now(), input)
	}
	s.w.after(0, s.queueTurn)
}

func (s *session) newTask(what string, finished func(error)) *clientcore.Task {
	t := &sessionTask{finished: finished, what: what}
	s.w.log.Info("sim: begins to "+what, "device", s.device.name)
	t.Owner = t
	s.tasks = append(slices.DeleteFunc(s.tasks, func(t *sessionTask) bool { return t.over }), t)
	return &t.Task
}

func (s *session) cancel(t *clientcore.Task) {
	t.Owner.(*sessionTask).over = true
	s.step(clientcore.Cancel{Task: t})
}

// save goes on once all changes so far are on disk. It is called from within a job.
func (s *session) save(then func()) {
	s.disk.savers = append(s.disk.savers, then)
	s.step()
}

// take carries out a turn's results, and then its records and syncs.
func (s *session) take(effects *clientcore.Effects) {
	if s.dead {
		return
	}
	for _, result := range effects.Results {
		s.hearResult(result)
	}
	s.device.noteShown(effects.Calls)
	disk := &s.disk
	changes, savers := disk.attached, disk.savers
	disk.attached, disk.savers = nil, nil
	for _, r := range effects.Records {
		changes = append(changes, func(store *clientStore) {
			if store.records[string(r.Key)] = r.Value; r.Value == nil {
				delete(store.records, string(r.Key))
			}
		})
	}
	if len(changes) > 0 {
		disk.unsynced = append(disk.unsynced, changes)
	}
	for _, sync := range effects.Syncs {
		savers = append(savers, func() { s.step(sync) })
	}
	if len(savers) > 0 {
		s.w.after(s.w.setup.Sync, func() { s.sync(savers) })
	}
}

func (s *session) sync(savers []func()) {
	switch {
	case s.dead:
	case s.disk.failing:
		s.w.note("client's store failed", "device", s.device.name)
		s.device.restartAfter(s.device.dice.between(0, 5*time.Second))
	default:
		s.disk.write(len(s.disk.unsynced))
		for _, then := range savers {
			s.do(then)
		}
	}
}

func (s *session) hearResult(result clientcore.Result) {
	switch r := result.(type) {
	case clientcore.Arrived:
		s.device.arrived = s.w.now
		s.do(func() { r.Task.Owner.(*sessionTask).arrived(r) })
	case clientcore.Finished:
		t := r.Task.Owner.(*sessionTask)
		s.do(func() {
			if !t.over {
				t.over = true
				t.finished(r.Err)
			}
		})
	case clientcore.RolledBack:
		if s.w.note("rollback reported", "device", s.device.name); s.device.disasters == 0 {
			s.w.fail(Durable, "%s was told of a rollback, and there was none: %+v", s.device.name, r)
		}
	default:
		s.sender.hear(result)
	}
}

// kill ends the session, and loses any number of its last writes.
func (s *session) kill() {
	if s.dead {
		return
	}
	s.disk.write(s.device.dice.IntN(len(s.disk.unsynced) + 1))
	s.dead, s.away = true, true
	s.device.unsettled = s.device.unsettled || s.device.listing == unlisted
	for _, run := range s.onDeath {
		run()
	}
	s.hangUpAll()
}

func (s *session) hangUpAll() {
	for _, id := range slices.Sorted(maps.Keys(s.calls)) {
		s.calls[id].hangUp()
	}
}

// close ends the session as Client.Close does, and starts another.
func (s *session) close() {
	for _, t := range s.tasks {
		s.cancel(&t.Task)
	}
	s.sender.close()
	s.jobs, s.away = s.jobs[:1], true
	effects := s.machine.Flush(s.w.Now())
	effects.Results, effects.Syncs, s.disk.savers = nil, nil, nil
	s.take(&effects)
	s.disk.write(len(s.disk.unsynced))
	s.device.restartAfter(0)
}

func (d *userDevice) restartAfter(pause time.Duration) {
	old := d.session
	old.kill()
	d.w.after(pause, func() {
		if d.session == old && !d.lost {
			d.start()
		}
	})
}
