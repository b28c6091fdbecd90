package process

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodesAndTheirRunnerShareNoCore(t *testing.T) {
	var all unix.CPUSet
	if unix.SchedGetaffinity(0, &all) != nil || all.Count() < 2 {
		t.Skip("it takes two cores")
	}
	cpu := 0
	for !all.IsSet(cpu) {
		cpu++
	}
	threadsOn := func() (n int) {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			var set unix.CPUSet
			if id, _ := strconv.Atoi(thread.Name()); unix.SchedGetaffinity(id, &set) == nil && set.IsSet(cpu) {
				n++
			}
		}
		return n
	}
	restore, err := KeepOff([]int{cpu})
	if err != nil {
		t.Fatal(err)
	}
	var status []byte
	err = onCPUs([]int{cpu}, func() (err error) {
		status, err = exec.Command("cat", "/proc/self/status").Output()
		return err
	})
	if err != nil || !strings.Contains(string(status), fmt.Sprintf("Cpus_allowed_list:\t%d\n", cpu)) {
		t.Errorf("the child is not on core %d alone: %v\n%s", cpu, err, status)
	}
	if n := threadsOn(); n != 0 {
		t.Errorf("%d of the runner's threads may use it too", n)
	}
	if restore(); threadsOn() == 0 {
		t.Error("the runner did not get it back")
	}
}
