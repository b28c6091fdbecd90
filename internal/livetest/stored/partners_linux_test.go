package stored

import (
	"regexp"
	"strings"
)

// job prints its input, but for the third, which is bad until its flaw is mended.
const job = `read n; test "$n" != "job 3" || test -e mended || exit 65; echo "$n" >> done`

// storePartnersAndJobs stores what 252d2197 had no form for: names, records, a device with its own key, a work queue
// with a dead job, and a message to many that is only saved.
func (s *site) storePartnersAndJobs() {
	s.storeTicketed(4)
	for _, name := range []string{"carol", "dora", "firm", "laptop", "worker"} {
		s.write(name+".id", s.run("keygen", name))
	}
	s.run("name", "acme", s.identity("carol"))

	granted := s.run("devices", "firm", "--grant", s.identity("laptop"), "--name", "laptop")
	s.run("devices", "laptop", "--join", regexp.MustCompile(`lng1\w+`).FindString(granted))
	s.sendLines("firm", numbered("firm", 1, 4), "--lines")
	s.run("recv", "laptop", "--count", "2")
	s.run("send", "dora", "laptop 1", "--as", "laptop")

	s.sendLines("worker", numbered("job", 1, 4), "--lines", "--independent")
	_ = s.lanternet("work", "worker", "--drain", "--", "/bin/sh", "-c", job).Run()
	s.same("the finished jobs", s.read("done"), "job 1\njob 2\njob 4\n")
	s.sendLines("worker", numbered("job", 5, 6), "--lines", "--group", "late")

	s.kill(node(2), node(3))
	s.exits(8, s.lanternet("send", "--as=alice", "--to=acme", "--to=dora", "--timeout=3s", "notice"))
	s.exits(8, s.lanternet("send", "dora", "laptop 2", "--as=laptop", "--timeout=3s"))
}

// partnersAndJobsOpenWhole checks what storePartnersAndJobs has left.
func (s *site) partnersAndJobsOpenWhole() {
	s.restartNodes(4, 4)
	s.restartNodes(4, 4)
	s.step("records", func(s *site) {
		if listed := s.run("sent", "--as=alice", "--state=delivered", "--json"); strings.Count(listed, "\n") != 16 {
			s.Errorf("want 16 delivered messages, got\n%s", listed)
		}
	})
	s.step("saved mail", func(s *site) {
		s.run("send", "--resume", "--as=alice")
		s.run("send", "--resume", "--as=laptop")
		s.run("send", "acme", "later", "--as=alice")
		s.mailIs(s.run("recv", "carol", "--drain"), map[string]string{"alice": "notice\nlater\n"})
		s.mailIs(s.run("recv", "dora", "--drain"), map[string]string{"alice": "notice\n", "firm": numbered("laptop", 1, 2)})
	})
	s.step("device with its own key", func(s *site) {
		s.run("send", "firm", "firm 5", "--as=alice")
		s.same("its mail", s.run("recv", "laptop", "--drain"), numbered("alice: firm", 3, 5))
	})
	s.step("work queue", func(s *site) {
		work := func() { s.run("work", "worker", "--drain", "--", "/bin/sh", "-c", job) }
		work()
		s.write("mended", "")
		s.run("dead", "worker", "--retry-all")
		work()
		s.same("the finished jobs", s.read("done"), "job 1\njob 2\njob 4\njob 5\njob 6\njob 3\n")
	})
}
