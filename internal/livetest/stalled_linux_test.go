package livetest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// system runs a program of the system's, which must succeed.
func (l *live) system(program string, args ...string) {
	l.Helper()
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		l.Fatalf("%s: %v: %s", program, err, out)
	}
}

// mountImage mounts a new ext4 file system, through a loop device.
func (l *live) mountImage(image, size, dir string) {
	l.system("mkfs.ext4", "-q", image, size)
	l.check(os.MkdirAll(dir, 0o700))
	l.system("mount", "-o", "loop", image, dir)
	l.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
}

// One node's store is on a loop device whose image is on another. Freezing the outer file system stalls that device.
// This is HG50 for the writes that are no system calls, and which strace therefore cannot delay.
func TestANodeAnswersWhileItsDeviceStalls(t *testing.T) {
	l := onSmallDisks(t)
	node := l.net.Nodes()[0]
	outer, store := filepath.Join(l.dir, "outer"), filepath.Join(string(l.net.Dir(node.ID)), "store")
	l.restartAll(func(dir string) {
		if dir == filepath.Dir(store) {
			l.check(os.Rename(store, store+".old"))
			l.mountImage(outer+".img", "256M", outer)
			l.mountImage(filepath.Join(outer, "store.img"), "128M", store)
			l.system("cp", "-a", store+".old/.", store)
		}
	})
	l.name("me", "0")
	l.name("erin", "1")
	status := func() string {
		out, _ := l.command("lanternet", "status", "--node", node.API).CombinedOutput()
		return string(out)
	}
	for _, frozen := range []string{outer, store} {
		l.lanternet(0, "", "send", "erin", "a")
		l.system("fsfreeze", "--freeze", frozen)
		l.Cleanup(func() { _ = exec.Command("fsfreeze", "--unfreeze", frozen).Run() }) // it fails if all has gone well
		l.lanternet(0, "", "send", "erin", "b")
		for began := time.Now(); !strings.Contains(status(), "its disk has stalled"); time.Sleep(time.Second) {
			if time.Since(began) > time.Minute {
				t.Fatalf("with %s frozen, the status is: %s", frozen, status())
			}
		}
		l.system("fsfreeze", "--unfreeze", frozen)
		_, err := l.net.Settle(l.ctx, func(int, int) {})
		l.check(err)
	}
	l.restartAll(func(string) {})
	if out, _ := l.lanternet(0, "", "recv", "erin", "--drain", "--bare"); out != "abab" {
		t.Errorf("erin read %q", out)
	}
}
