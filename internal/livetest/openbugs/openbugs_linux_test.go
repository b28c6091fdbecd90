package openbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

var (
	atOnce  = flag.Int("scripts", 0, "run the scripts of the open bugs, so many at once")
	control = flag.Bool("control", false, "leave each script's trigger out, and demand that the product is right")
)

const (
	// Real processes do not meet a bug on every run, so a script runs again until its bug shows.
	attempts    = 12
	attemptTime = 7 * time.Minute
	// No attempt starts after this time, which bounds the wait for a bug that has gone.
	patience = 20 * time.Minute
)

// A script is named after its bug. Its verdict must match the symptom. Without a symptom, the bug is fixed.
type script struct {
	bugID, symptom string
}

func fixed(id string) script { return script{bugID: id} }

// The slowest come first.
var scripts = []script{
	fixed("HO13"),
	fixed("WA42"),
	fixed("HG41"),
	// These four run under load, and are named after the causes of a rescue.
	fixed("Rescue_no_quorum"),
	fixed("Rescue_expired"),
	fixed("Rescue_untrusted"),
	fixed("Rescue_waiting"),
	fixed("LO27"),
	fixed("HG72"),
	fixed("LO68"),
	{bugID: "HG119", symptom: `only a drain gets the letter`},
	fixed("WA46"),
	fixed("LO41"),
	fixed("DK1"),
	fixed("KN9"),
	fixed("LO51"),
	fixed("HG33"),
	fixed("WA65"),
	fixed("HG1"),
	fixed("HG11"),
	fixed("HG40"),
	fixed("HG3"),
	fixed("HG2"),
	fixed("HG10"),
	fixed("HG5"),
	fixed("HG9"),
	fixed("HG7"),
	fixed("HG8"),
	fixed("HG19"),
	fixed("HG39"),
	fixed("LO33"),
	fixed("HG4"),
	fixed("HG20"),
	fixed("WA20"),
	fixed("HG32"),
	fixed("HG55"),
	fixed("HG13"),
	fixed("HG23"),
	fixed("HG26"),
	fixed("HG6"),
	fixed("LO40"),
	fixed("LO29"),
	fixed("HG18"),
	fixed("WA25"),
	fixed("WA30"),
	fixed("HG36"),
	fixed("HG38"),
	fixed("HG50"),
	fixed("WA40"),
	fixed("WA41"),
	fixed("WA55"),
	{bugID: "KN13", symptom: `half a message arrives`},
	fixed("WA61"),
	fixed("HG17"),
	fixed("HG16"),
	fixed("WA57"),
	fixed("HG15"),
	fixed("HG52"),
	fixed("HG53"),
}

func TestOpenBugs(t *testing.T) {
	if *atOnce == 0 {
		t.Skip("`make open-bugs` runs this, as a stage of `make test`")
	}
	program := filepath.Join(t.TempDir(), "lanternet")
	build := exec.Command("go", "build", "-o", filepath.Dir(program),
		"../../../cmd/lanternet", "../../../examples/invoices")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	// t.Parallel would start the scripts in any order.
	var running sync.WaitGroup
	slots := make(chan struct{}, *atOnce)
	for _, s := range scripts {
		slots <- struct{}{}
		running.Go(func() {
			t.Run(s.bugID, func(t *testing.T) { s.check(t, program) })
			<-slots
		})
	}
	running.Wait()
}

func (s script) check(t *testing.T, program string) {
	if s.symptom == "" && !*control {
		if err := s.run(t, program); err != nil {
			t.Error(err)
		}
		return
	}
	if *control {
		if err := s.run(t, program, "--control"); err != nil {
			t.Error(err)
		}
		return
	}
	symptom, began := regexp.MustCompile(s.symptom), time.Now()
	var failure error
	for attempt := 1; attempt <= attempts && time.Since(began) < patience; attempt++ {
		failure = s.run(t, program)
		if failure != nil && symptom.MatchString(failure.Error()) {
			break
		}
		t.Logf("attempt %d has not shown %s: %v", attempt, s.bugID, failure)
	}
	knownbug.Expect(t, s.bugID, s.symptom, failure)
}

// run runs the script in namespaces of its own, and returns what the script found wrong.
func (s script) run(t *testing.T, args ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), attemptTime)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc",
		"python3", "-B", filepath.Join("scripts", strings.ToLower(s.bugID)+".py"))
	cmd.Args = append(cmd.Args, args...)
	cmd.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin") // for tc
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		return fmt.Errorf("the script has no verdict: %w", err)
	}
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	if verdict := lines[len(lines)-1]; verdict != "RIGHT" {
		return errors.New(verdict)
	}
	return nil
}
