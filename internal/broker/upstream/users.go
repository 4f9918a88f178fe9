package upstream

import "holloway.example/rootcast/internal/model/wire"

// grantUsersID is the frame ID of a wire.GrantUsers.
const grantUsersID = 1

// SubscribeUsers implements server.UserSubscriber. Without Config.FilterGrants, the broker has all grants anyway.
func (u *Upstream) SubscribeUsers(users []uint32) {
	u.grantUsers = users
	for _, l := range u.listLinks() {
		l.sendGrantUsers()
	}
	for _, standby := range u.standbys.standbys {
		standby.link.sendGrantUsers()
	}
}

// sendGrantUsers does nothing before the Welcome, and on a nil link.
func (l *Link) sendGrantUsers() {
	if l != nil && l.isWelcomed && l.namesUsers {
		l.send(grantUsersID, &wire.GrantUsers{Users: l.grantUsers})
	}
}
