package stored

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// patience is far more than anything should take, even on a busy machine.
	patience = 3 * time.Minute
	// programsVariable names the directory that build has filled. It is set only inside a test's own network.
	programsVariable = "LANTERNET_STORED_PROGRAMS"
	gatewayAddress   = "127.0.0.1:21200"
	// here starts a path that is stored. It is absolute, and names a site's directory wherever that is unpacked.
	here = "/proc/self/cwd/"
)

// inOwnNetwork builds a checkout's programs, and has the test run again in a network namespace of its own.
// Stored data names the ports of its nodes, and in that namespace all ports are free.
func inOwnNetwork(t *testing.T, checkout string, test func(programs string)) {
	if programs := os.Getenv(programsVariable); programs != "" {
		if err := raiseLoopback(); err != nil {
			t.Fatalf("%v: the test needs leave to use a user namespace", err)
		}
		test(programs)
		return
	}
	again := exec.Command(os.Args[0], os.Args[1:]...)
	again.Args = append(again.Args, "-test.v", "-test.testlogfile=", "-test.count=1", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), programsVariable+"="+build(t, checkout))
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	output, err := again.CombinedOutput()
	t.Logf("in its own network:\n%s", output)
	if errors.Is(err, os.ErrPermission) {
		t.Fatalf("%v: the test needs leave to make a user namespace", err)
	}
	check(t, err)
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// build returns a directory with a checkout's program, and its TypeScript client with the application stored.js.
func build(t *testing.T, checkout string) (programs string) {
	programs = t.TempDir()
	checkout, err := filepath.Abs(checkout)
	check(t, err)
	// Go reuses a test's result unless something that the test itself has read has changed.
	check(t, filepath.WalkDir(checkout, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		return err
	}))
	client := filepath.Join(checkout, "clients", "typescript")
	modules := filepath.Join(client, "node_modules")
	tool(t, "go", "build", "-C", checkout, "-o", programs, "./cmd/lanternet")
	tool(t, "make", "-C", checkout, "clients/typescript/node_modules")
	tool(t, "cp", "-r", client+"/src", client+"/package.json", client+"/tsconfig.json", programs)
	check(t, os.Symlink(modules, filepath.Join(programs, "node_modules")))
	check(t, os.Mkdir(filepath.Join(programs, "test"), 0o700))
	tool(t, "cp", "../../../clients/typescript/test/stored.ts", filepath.Join(programs, "test"))
	tool(t, filepath.Join(modules, ".bin", "tsc"), "--project", programs)
	return programs
}

func tool(t *testing.T, name string, args ...string) {
	t.Helper()
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// site is a directory of stored data, with the programs that run in it. They are used only as their documents say.
type site struct {
	*testing.T
	ctx                 context.Context
	programs, dir, logs string
	running             map[string]*exec.Cmd // by name
	token               string               // for the gateway, if it needs one
}

func newSite(t *testing.T, programs string) *site {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	s := &site{t, ctx, programs, t.TempDir(), t.TempDir(), map[string]*exec.Cmd{}, ""}
	t.Cleanup(func() {
		s.killAll()
		cancel()
		logs, _ := os.ReadDir(s.logs)
		for _, file := range logs {
			log := s.log(file.Name())
			if strings.Contains(log, "the protocol met a bug") {
				t.Errorf("%s has met a bug", file.Name())
			}
			if t.Failed() {
				t.Logf("%s:\n%s", file.Name(), log[max(0, len(log)-2000):])
			}
		}
	})
	return s
}

// step runs a part of a test, whose failure does not end the rest.
func (s *site) step(name string, part func(*site)) bool {
	return s.Run(name, func(t *testing.T) {
		inner := *s
		inner.T = t
		part(&inner)
	})
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) read(name string) string {
	s.Helper()
	content, err := os.ReadFile(s.path(name))
	check(s.T, err)
	return string(content)
}

func (s *site) write(name, content string) {
	s.Helper()
	check(s.T, os.MkdirAll(filepath.Dir(s.path(name)), 0o700))
	check(s.T, os.WriteFile(s.path(name), []byte(content), 0o600))
}

// identity returns what others write to.
func (s *site) identity(name string) string { return strings.TrimSpace(s.read(name + ".id")) }

// forget removes a user's state, and leaves the key.
func (s *site) forget(name string) {
	states, err := filepath.Glob(s.path("lanternet/identities/" + name + "/*-*"))
	check(s.T, err)
	for _, state := range states {
		check(s.T, os.RemoveAll(state))
	}
}

func (s *site) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, program, args...)
	cmd.Dir = s.dir
	cmd.Env = []string{"XDG_DATA_HOME=" + s.dir, "LANTERNET_NETWORK=" + s.path("network.json")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (s *site) lanternet(args ...string) *exec.Cmd {
	return s.command(filepath.Join(s.programs, "lanternet"), args...)
}

// typescript is the application clients/typescript/test/stored.ts.
func (s *site) typescript(args ...string) *exec.Cmd {
	return s.command("node", append([]string{filepath.Join(s.programs, "dist", "test", "stored.js")}, args...)...)
}

// exits runs a command that must end with an exit code, and returns its output.
func (s *site) exits(code int, cmd *exec.Cmd) (stdout, stderr string) {
	s.Helper()
	var out, errs bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		s.Fatalf("%v: %v, want exit code %d\n%.2000s%s", cmd.Args[1:], err, code, &out, &errs)
	}
	return out.String(), errs.String()
}

// must runs a command that must succeed and warn of nothing, and returns its output.
func (s *site) must(cmd *exec.Cmd) string {
	s.Helper()
	stdout, stderr := s.exits(0, cmd)
	if strings.Contains(stderr, "warning") {
		s.Errorf("%v: %s", cmd.Args[1:], stderr)
	}
	return stdout
}

func (s *site) run(args ...string) string {
	s.Helper()
	return s.must(s.lanternet(args...))
}

func (s *site) start(name string, cmd *exec.Cmd) {
	log, err := os.OpenFile(filepath.Join(s.logs, name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	check(s.T, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	check(s.T, cmd.Start())
	s.running[name] = cmd
}

func (s *site) log(name string) string {
	log, _ := os.ReadFile(filepath.Join(s.logs, name))
	return string(log)
}

func (s *site) kill(names ...string) {
	for _, name := range names {
		s.running[name].Process.Kill()
		s.running[name].Wait()
		delete(s.running, name)
	}
}

func (s *site) killAll() {
	for name := range s.running {
		s.kill(name)
	}
}

// await waits for a condition, and fails as soon as a program that was started has exited.
func (s *site) await(what string, done func() bool) {
	s.Helper()
	for !done() {
		for name, cmd := range s.running {
			var exited unix.Siginfo
			unix.Waitid(unix.P_PID, cmd.Process.Pid, &exited, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
			if exited.Signo != 0 {
				s.Fatalf("%s has exited before %s", name, what)
			}
		}
		if s.ctx.Err() != nil {
			s.Fatalf("out of time before %s", what)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func node(i int) string     { return fmt.Sprint("node", i) }
func endpoint(i int) string { return fmt.Sprint("127.0.0.1:", 21000+i) }
func api(i int) string      { return fmt.Sprint("127.0.0.1:", 21100+i) }

// place returns a command's arguments, with the flags that say where a node is.
func place(i int, args ...string) []string {
	return append(args, "--dir", node(i), "--endpoint", endpoint(i), "--api-url", "http://"+api(i))
}

func (s *site) startNode(i int, flags ...string) {
	args := []string{"node", "--dir", node(i), "--listen", endpoint(i), "--api", api(i), "--admin", "off", "--router", "off"}
	s.start(node(i), s.lanternet(append(args, flags...)...))
}

// restartNodes kills all programs, and starts some nodes.
func (s *site) restartNodes(count, members int) {
	s.Helper()
	s.killAll()
	for i := range count {
		s.startNode(i)
	}
	s.awaitNodes(count, members)
}

func (s *site) status(i int) string {
	output, _ := s.lanternet("status", "--json", "--node", "http://"+api(i)).Output()
	return string(output)
}

// awaitNodes waits until some nodes are ready, in sections of some size that have seen no fork.
func (s *site) awaitNodes(count, members int) {
	s.Helper()
	for i := range count {
		s.await(node(i)+" is ready", func() bool {
			return hasAll(s.status(i), `"ready":true`, fmt.Sprintf(`"members":%d,`, members), `"forks":0,`)
		})
	}
}

func hasAll(text string, parts ...string) bool {
	for _, part := range parts {
		if !strings.Contains(text, part) {
			return false
		}
	}
	return true
}

func (s *site) startGateway(flags ...string) {
	s.Helper()
	starts := strings.Count(s.log("gateway"), "is at")
	s.start("gateway", s.lanternet(append([]string{"gateway", "shop", "--listen", gatewayAddress}, flags...)...))
	s.await("the gateway listens", func() bool { return strings.Count(s.log("gateway"), "is at") > starts })
}

// call makes a request of the gateway, which must answer with one of some statuses.
func (s *site) call(method, path, key, content string, statuses ...int) string {
	s.Helper()
	url := "http://" + gatewayAddress + "/v1/messages" + path
	request, err := http.NewRequestWithContext(s.ctx, method, url, strings.NewReader(content))
	check(s.T, err)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := http.DefaultClient.Do(request)
	check(s.T, err)
	answer, err := io.ReadAll(response.Body)
	check(s.T, errors.Join(err, response.Body.Close()))
	for _, status := range statuses {
		if response.StatusCode == status {
			return string(answer)
		}
	}
	s.Fatalf("%s %s %s: %s, want %v\n%s", method, path, key, response.Status, statuses, answer)
	return ""
}

// post has the gateway send "gateway KEY" to Bob, and waits some seconds for the receipt.
func (s *site) post(key string, wait, status int) string {
	s.Helper()
	return s.call("POST", fmt.Sprintf("?to=%s&wait=%d", s.identity("bob"), wait), key, "gateway "+key, status)
}

// messageID returns the ID in the receipt of one of the gateway's answers.
func (s *site) messageID(answer string) string {
	s.Helper()
	var outcome struct{ Receipt struct{ ID string } }
	if err := json.Unmarshal([]byte(answer), &outcome); err != nil || outcome.Receipt.ID == "" {
		s.Fatalf("no receipt in %s", answer)
	}
	return outcome.Receipt.ID
}

// numbered returns the lines "PREFIX first" to "PREFIX last".
func numbered(prefix string, first, last int) (lines string) {
	for n := first; n <= last; n++ {
		lines += fmt.Sprintln(prefix, n)
	}
	return lines
}
