package emulated

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/localnet"
)

var emulated = flag.Bool("emulated", false, "run the tests, which need Wine and QEMU")

const module = "github.com/lanternet/lanternet/"

// machine is a user's computer.
type machine struct {
	*testing.T
	ctx      context.Context
	dir      string
	emulator string   // empty for this system
	suffix   string   // of a program's name
	env      []string // of the compiler and the programs
}

func newMachine(t *testing.T, emulator, suffix string, env ...string) *machine {
	if !*emulated {
		t.Skip("run `make emulated`")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Minute)
	t.Cleanup(cancel)
	m := &machine{T: t, ctx: ctx, dir: t.TempDir(), emulator: emulator, suffix: suffix}
	m.env = append(append(os.Environ(), "CGO_ENABLED=0", "XDG_DATA_HOME=", "LANTERNET_NETWORK=network.json"), env...)
	m.tool("go", "build", "-o", m.dir, module+"cmd/lanternet", module+"examples/hello")
	return m
}

func TestWindows(t *testing.T) {
	prefix := t.TempDir()
	m := newMachine(t, "wine", ".exe", "GOOS=windows", "GOARCH=amd64", "WINEDEBUG=-all", "WINEPREFIX="+prefix)
	server := m.run("wineserver", "--foreground", "--persistent") // or each command would start one
	m.check(server.Start())
	t.Cleanup(func() { _, _ = server.Process.Signal(os.Interrupt), server.Wait() })
	time.Sleep(time.Second)
	m.check(m.run("wine", "wineboot", "--init").Run()) // what it starts would hold a pipe open
	// Go takes its random numbers from a library that Wine 8 lacks. This one forwards to the older name of that call.
	if library := filepath.Join(prefix, "drive_c/windows/system32/bcryptprimitives.dll"); !exists(library) {
		m.write("random.def", []byte("EXPORTS\nProcessPrng = advapi32.SystemFunction036\n"))
		m.tool("ld", "-m", "i386pep", "--shared", "--entry", "0", "-o", library, filepath.Join(m.dir, "random.def"))
	}
	m.tool("go", "test", "-exec", "wine", "-run", "TestFiles", module+"internal/daemon/rawio")
	const output = "../../../cmd/lanternet/output_windows" // the package's other tests are not for Windows
	m.tool("go", "test", "-exec", "wine", output+".go", output+"_test.go")
	m.join(newMachine(t, "", "").program("lanternet"))
	m.sendAndRead()

	m.contains(m.lanternet(2, "up"), "nodes do not run on Windows")
	m.contains(m.lanternet(2, "gateway", "--listen", "127.0.0.1:0"), "--token-file")
	keys, _ := filepath.Glob(prefix + "/drive_c/users/*/AppData/Local/lanternet/identities/bob/identity.key")
	if len(keys) != 1 {
		t.Fatalf("bob's key is at %q", keys)
	}
	m.check(os.Chmod(keys[0], 0o644)) // which Wine shows as an entry for everyone
	m.contains(m.lanternet(1, "recv", "bob", "--drain"), "is open to other users")
}

func TestARM(t *testing.T) {
	m := newMachine(t, "qemu-arm", "", "GOOS=linux", "GOARCH=arm", "GOARM=6", "XDG_DATA_HOME="+t.TempDir())
	m.tool("go", "test", "-exec", "qemu-arm", "-short", module+"internal/vectors")
	m.write("node", []byte("#!/bin/sh\nexec qemu-arm \"$(dirname \"$0\")/lanternet\" \"$@\"\n"))
	m.join(m.program("node"))
	m.sendAndRead()
}

// join starts a network whose nodes run a program.
func (m *machine) join(program string) {
	config := localnet.Config{Dir: m.TempDir(), Program: program, Nodes: 4, Params: chain.DefaultParams()}
	config.Params.MinSeats, config.Params.SplitSeats, config.Params.MaxSeats, config.Params.Batch = 4, 6, 8, 0
	net, err := localnet.Start(config)
	m.check(err)
	m.Cleanup(net.Close)
	_, err = net.Settle(m.ctx, func(int, int) {})
	m.check(err)
	m.write("network.json", net.Network.File())
}

func (m *machine) sendAndRead() {
	hello, err := m.command("hello", "-network", "network.json").CombinedOutput()
	m.contains(fmt.Sprint(string(hello), err), "says: hello, Bob")

	var bob struct{ Identity string }
	m.lanternet(0, "keygen", "bob")
	m.check(json.Unmarshal([]byte(m.lanternet(0, "keygen", "bob", "--json")), &bob))
	m.lanternet(0, "send", "bob", "first words", "--receipt", "receipt.json")
	m.contains(m.lanternet(0, "verify", "receipt.json"), "valid receipt")
	m.contains(m.lanternet(0, "recv", "bob", "--drain"), "me: first words")

	content := make([]byte, 1<<20)
	rand.Read(content)
	m.write("scan.bin", content)
	for range 2 { // the second finds the same content under its name, and makes no second file
		m.lanternet(0, "send", "bob", "--file", "scan.bin")
		m.lanternet(0, "recv", "bob", "--drain", "--into", "inbox")
	}
	saved, _ := filepath.Glob(filepath.Join(m.dir, "inbox/*.bin"))
	if got, _ := os.ReadFile(filepath.Join(m.dir, "inbox/scan.bin")); len(saved) != 1 || !bytes.Equal(got, content) {
		m.Errorf("the inbox has %q, and the file has %d bytes", saved, len(got))
	}

	// A key makes one message, though the gateway is killed.
	m.write("token", []byte(token+"\r\n"))
	for range 2 {
		url, kill := m.gateway()
		m.contains(m.lanternet(1, gatewayCommand...), "another client is using")
		m.contains(m.post(url+"/v1/messages?wait=120&to="+bob.Identity, "by the gateway"), `"delivered"`)
		kill()
	}
	if read := m.lanternet(0, "recv", "bob", "--drain"); strings.Count(read, "by the gateway") != 1 {
		m.Errorf("bob has read %q", read)
	}
}

const token = "0123456789abcdef0123456789abcdef"

var gatewayCommand = []string{"gateway", "--json", "--listen", "127.0.0.1:0", "--token-file", "token"}

func (m *machine) gateway() (url string, kill func()) {
	cmd := m.command("lanternet", gatewayCommand...)
	cmd.Stderr = m.Output()
	stdout, _ := cmd.StdoutPipe()
	m.check(cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	m.Cleanup(kill)
	var started struct{ URL string }
	m.check(json.NewDecoder(stdout).Decode(&started))
	return started.URL, kill
}

func (m *machine) post(url, text string) string {
	request, err := http.NewRequestWithContext(m.ctx, http.MethodPost, url, strings.NewReader(text))
	m.check(err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"one"}}
	response, err := http.DefaultClient.Do(request)
	m.check(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	m.check(err)
	return string(answer)
}

func (m *machine) program(name string) string { return filepath.Join(m.dir, name+m.suffix) }

func (m *machine) command(program string, args ...string) *exec.Cmd {
	return m.run(m.emulator, append([]string{m.program(program)}, args...)...)
}

func (m *machine) run(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(m.ctx, name, args...)
	cmd.Dir, cmd.Env = m.dir, m.env
	return cmd
}

// lanternet returns all that a command has printed.
func (m *machine) lanternet(code int, args ...string) string {
	m.Helper()
	cmd, began := m.command("lanternet", args...), time.Now()
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		m.Fatalf("%q ended with %v, and not %d:\n%s", args, err, code, output)
	}
	m.Logf("%q took %v", args, time.Since(began).Round(time.Millisecond))
	return string(output)
}

func (m *machine) tool(name string, args ...string) {
	m.Helper()
	cmd := exec.CommandContext(m.ctx, name, args...)
	cmd.Env = m.env
	if output, err := cmd.CombinedOutput(); err != nil {
		m.Fatalf("%s %q: %v\n%s", name, args, err, output)
	}
}

func (m *machine) write(name string, content []byte) {
	m.check(os.WriteFile(filepath.Join(m.dir, name), content, 0o700))
}

func (m *machine) contains(text, want string) {
	m.Helper()
	if !strings.Contains(text, want) {
		m.Errorf("%q lacks %q", text, want)
	}
}

func (m *machine) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
