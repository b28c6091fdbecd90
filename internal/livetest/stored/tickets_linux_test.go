package stored

import "strings"

// storeTicketed founds a network as the manual does, on one host or on four that are all anchors.
// Further hosts join with tickets, which last a week. All nodes share one IP address, and so need more slots.
func (s *site) storeTicketed(hosts int) {
	founders, args := min(hosts, 4), initArgs("--dial-back=2s", "--slots=16")
	for i := 1; i < founders; i++ {
		contact := strings.TrimSpace(s.run(place(i, "network", "contact", "--anchor")...))
		args = append(args, "--founder", contact, "--anchor", contact)
	}
	s.exits(0, s.lanternet(args...))
	s.found(founders, func(map[string]any) {})
	for i := founders; i < hosts; i++ {
		s.join(i)
	}
	s.awaitNodes(hosts, hosts)
	for i := range hosts {
		s.await(node(i)+" has a ticket", func() bool { return strings.Contains(s.status(i), `"ticket_expiry"`) })
	}
	s.run("keygen", "alice")
	s.run("keygen", "bob")
	s.sendLines("bob", numbered("alice", 1, 6), "--lines")
	s.run("recv", "bob", "--count", "2")
}

func (s *site) join(i int) { s.startNode(i, place(i, "--network", "network.json")...) }

// ticketedGoesOn checks that such a network has its mail, and that its anchors still admit a newcomer.
func (s *site) ticketedGoesOn(hosts int) {
	s.restartNodes(hosts, hosts)
	s.restartNodes(hosts, hosts)
	s.run("send", "bob", "alice 7", "--as", "alice")
	s.join(hosts)
	s.awaitNodes(hosts+1, hosts+1)
	s.same("the mail", s.run("recv", "bob", "--drain"), numbered("alice: alice", 3, 7))
}
