package server

// Group lists the servers of one process: a member's frontends, or a broker's only server. The zero
// value is empty. New adds to it, and it must not change once any of its servers has a connection.
type Group struct {
	servers []*Server
}

// Size returns the number of servers.
func (g *Group) Size() int { return len(g.servers) }

// VisitServers calls visit with each server, on that server's loop. It is safe from any goroutine.
func (g *Group) VisitServers(visit func(*Server)) {
	for _, s := range g.servers {
		s.loop.Post(func() { visit(s) })
	}
}
