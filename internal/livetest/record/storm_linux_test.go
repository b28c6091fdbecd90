package record

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
)

var (
	storms = flag.Int("storms", 6, "how many storms of random faults to make")
	seats  = flag.Int("seats", 7, "the fewest seats of a section in those")
)

// Sections are small and keys young, so that most faults meet a handover, an eviction, a split or a merge.
func TestThePromisesHoldThroughStormsOfRandomFaults(t *testing.T) {
	long(t)
	params := realParams()
	params.Renewal, params.Silence = 12*time.Second, 5*time.Second
	params.MinSeats, params.SplitSeats, params.MaxSeats = *seats, *seats+1, *seats*3/2
	recordIn(emptyFleet(t).found(3**seats, params), func(r *recorder) ([]role, []role) {
		typeScript()
		return []role{
				{"library0", "0", r.librarySender}, {"typescript1", "1", r.librarySender}, {"command1", "1", r.commandSender}, {"steady0", "0", r.steadySender},
				{"gateway0", "0", r.restoredGateway}, {"copied1", "1", r.copiedSender}, {"stateless0", "0", r.statelessSender}, {"passers", "*", func(string) { r.passingSenders() }},
			}, []role{
				{"devices", "0", r.twoDevices}, {"events", "1", r.eventReader}, {"typescript-reader", "0", r.libraryReader}, {"stateless-reader", "1", r.statelessReader},
				{"rivals", "0", r.rivalReaders}, {"draining-reader", "1", r.drainingReader}, {"absent0", "0", r.absentReader}, {"absent1", "1", r.listingReader},
			}
	}, func(r *recorder) {
		s := &storm{recorder: r, until: map[*peer]time.Time{}, frail: map[*peer]bool{}, leaving: map[*peer]bool{}, live: slices.Clone(r.peers)}
		for i := range *storms {
			size := []int{4 * *seats, 3 * *seats / 2, 3 * *seats}[i%3]
			r.say("a storm, in which the network goes toward %d nodes", size)
			began := time.Now()
			s.blow(30*time.Second, size)
			r.log(event{Actor: "script", What: outage, Since: began})
			s.calm()
		}
	})
}

// storm brings faults one on the heels of another. Any number of nodes may be down, but under half of the least section have bad disks at a time.
type storm struct {
	*recorder
	live    []*peer
	until   map[*peer]time.Time // when those that are dead or paused go on
	frail   map[*peer]bool      // whose disks are bad, until they are ready again
	leaving map[*peer]bool
}

func (s *storm) blow(d time.Duration, size int) {
	for end := time.Now().Add(d); time.Now().Before(end); s.tend(time.Now()) {
		s.awaitSeal(rand.N(1500 * time.Millisecond))
		s.strike(size)
	}
	s.tend(time.Now().Add(time.Hour))
}

// calm demands that every leaver is let go, and that all the others become ready.
func (s *storm) calm() {
	began := time.Now()
	for ; ; time.Sleep(500 * time.Millisecond) {
		s.tend(time.Now())
		left := s.unready(0, s.live...)
		for _, p := range s.live {
			if s.leaving[p] {
				left = append(left, fmt.Sprintf("%d: leaving", p.ID))
			}
		}
		if len(left) == 0 {
			break
		} else if time.Since(began) > patience {
			for p, status := range s.statuses(s.live...) {
				_, text, _ := s.lanternet("status", "--node", p.API)
				s.Logf("node %d, at %v: %s", p.ID, status.Ref, text)
			}
			s.Fatalf("%v after the storm: %s", patience, strings.Join(left, "; "))
		}
	}
	clear(s.frail)
	s.say("  all %d nodes were ready %.1f s after that; %s", len(s.live), time.Since(began).Seconds(), s.survey())
	time.Sleep(8 * time.Second)
}

// up returns the nodes that are neither dead nor paused, in a random order.
func (s *storm) up() []*peer {
	up := slices.DeleteFunc(slices.Clone(s.live), func(p *peer) bool { return !s.until[p].IsZero() || !p.running() })
	rand.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
	return up
}

// awaitSeal sleeps, but no longer than until a handover is seen.
func (s *storm) awaitSeal(d time.Duration) {
	time.Sleep(d / 4)
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		up := s.up()
		for p, status := range s.statuses(up[:min(2, len(up))]...) {
			if status.Ready() {
				delete(s.frail, p)
			}
			if status.Stage == call.Sealed && rand.N(3) == 0 {
				return
			}
		}
	}
}

func (s *storm) strike(size int) {
	up := s.up()
	some := up[:min(len(up), []int{1, 1, 2, 3, len(up) / 3}[rand.N(5)])]
	if rand.N(25) == 0 {
		some = up
	}
	staying := slices.DeleteFunc(slices.Clone(s.live), func(p *peer) bool { return s.leaving[p] })
	what := []string{"kill", "pause", "back up", "wipe", "roll back", "damage", "resize", "resize"}[rand.N(8)]
	switch what {
	case "kill":
		s.kill(some...)
	case "pause":
		s.signal(syscall.SIGSTOP, some...)
	case "back up":
		s.backUp(slices.DeleteFunc(slices.Clone(some), func(p *peer) bool { return s.leaving[p] || s.frail[p] })...)
	case "resize":
		if count := min(size-len(staying), 1+rand.N(*seats)); count > 0 {
			what, some = "join", s.add(count)
			s.live = append(s.live, some...)
			break
		}
		up = slices.DeleteFunc(up, func(p *peer) bool { return p.ID == 0 || s.leaving[p] })
		what, some = "leave", up[:min(len(up), len(staying)-size+1, 1+rand.N(*seats))]
		for _, p := range some {
			s.leaving[p] = true
		}
	default:
		some = some[:min(len(some), (*seats-1)/2-len(s.frail))]
		s.kill(some...)
		for _, p := range some {
			s.spoil(what, p)
		}
	}
	var ids []int
	for _, p := range some {
		if ids = append(ids, p.ID); what != "back up" && what != "join" && what != "leave" {
			s.until[p] = time.Now().Add(rand.N([]time.Duration{time.Second, 4 * time.Second, 4 * time.Second, 12 * time.Second}[rand.N(4)]))
		}
	}
	s.log(event{Actor: "script", What: note, Detail: fmt.Sprint(what, ids)})
}

func (s *storm) spoil(how string, p *peer) {
	s.frail[p] = true
	switch _, err := os.Stat(p.store() + ".old"); {
	case how == "damage":
		p.damaged.Store(true)
		s.log(event{Actor: "script", What: note, Detail: damage(p.store())})
	case how == "roll back" && err == nil:
		s.rollBack(p)
	default:
		s.wipe(p)
	}
}

// damage flips bits in one file of a directory, or cuts it short, or deletes it.
func damage(dir string) string {
	var paths []string
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	if len(paths) == 0 {
		return "no file"
	}
	path := paths[rand.N(len(paths))]
	file := must(os.ReadFile(path))
	how := rand.N(4)
	switch {
	case how == 0 || len(file) == 0:
		must(0, os.Remove(path))
		return "deleted " + path
	case how == 1:
		file = file[:rand.N(len(file))]
	default:
		for range []int{1, 50}[how-2] {
			file[rand.N(len(file))] ^= 1 << rand.N(8)
		}
	}
	must(0, os.WriteFile(path, file, 0o600))
	return []string{1: "cut ", "flipped a bit of ", "flipped bits of "}[how] + path
}

// tend ends the faults that are due, and does what an operator would for nodes that have exited.
func (s *storm) tend(now time.Time) {
	for _, p := range slices.Clone(s.live) {
		until, struck := s.until[p]
		switch {
		case struck && until.After(now):
		case struck:
			if delete(s.until, p); p.running() {
				s.signal(syscall.SIGCONT, p)
			} else {
				s.start(p)
			}
		case p.running():
			if s.leaving[p] && len(s.statuses(p)) > 0 { // it answers, so it is listening for the signal
				s.signal(syscall.SIGUSR1, p)
			}
		case s.leaving[p] && p.cmd.ProcessState.Success():
			s.wipe(p)
			delete(s.frail, p)
			s.live = slices.DeleteFunc(s.live, func(other *peer) bool { return other == p })
		default:
			log := string(must(os.ReadFile(filepath.Join(s.dir, fmt.Sprintf("node-%03d.log", p.ID)))))
			last, wanted := log[max(0, len(log)-400):], 1
			if strings.Contains(last, "delete store/") {
				wanted = 5 // it has found the store corrupt
			}
			if p.cmd.ProcessState.ExitCode() != wanted || !p.damaged.Load() {
				s.wrong("script", "node %d ended with %v: %s", p.ID, p.cmd.ProcessState, last)
			} else {
				s.log(event{Actor: "script", What: note, Detail: fmt.Sprint("node ", p.ID, " refuses its store: ", strings.TrimSpace(last))})
			}
			s.frail[p] = true
			s.wipe(p)
			s.start(p)
		}
	}
}
