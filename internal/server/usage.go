package server

import (
	"slices"
	"strconv"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	// maxTrackedUsers bounds a usageTable. A further user replaces one without a connection, or else counts as overflowUser.
	maxTrackedUsers = 64
	overflowUser    = "other"
)

func formatUser(user uint32) string { return strconv.FormatUint(uint64(user), 10) }

// Usage holds the totals of one user's client connections. RequestCount includes CommitCount.
type Usage struct {
	RequestCount, CommitCount, ReceivedBytes, SentBytes uint64
}

// userUsage is an entry of a usageTable. A broker's connection has a nil one, which counts nothing.
type userUsage struct {
	Usage
	user            string
	connectionCount int
}

func (u *userUsage) countRequest(messageType wire.Type, frameBytes int) {
	if u == nil {
		return
	}
	u.RequestCount++
	u.ReceivedBytes += uint64(frameBytes)
	if messageType == wire.TypeCommit {
		u.CommitCount++
	}
}

func (u *userUsage) countReply(frameBytes int) {
	if u != nil {
		u.SentBytes += uint64(frameBytes)
	}
}

func (u *userUsage) removeConnection() {
	if u != nil {
		u.connectionCount--
	}
}

// usageTable holds the usage of a server's users.
type usageTable struct {
	users    []*userUsage // in the order of their latest connections
	overflow userUsage
}

func (t *usageTable) addConnection(user string) *userUsage {
	entry := &userUsage{user: user}
	index := slices.IndexFunc(t.users, func(other *userUsage) bool { return other.user == user })
	if index >= 0 {
		entry = t.users[index]
	} else if len(t.users) == maxTrackedUsers {
		index = slices.IndexFunc(t.users, func(other *userUsage) bool { return other.connectionCount == 0 })
	}
	if index >= 0 {
		t.users = slices.Delete(t.users, index, index+1)
	}
	if len(t.users) < maxTrackedUsers {
		t.users = append(t.users, entry)
	} else {
		entry = &t.overflow
		entry.user = overflowUser
	}
	entry.connectionCount++
	return entry
}

func (t *usageTable) copyTotals() map[string]Usage {
	totals := map[string]Usage{overflowUser: t.overflow.Usage}
	for _, entry := range t.users {
		totals[entry.user] = entry.Usage
	}
	return totals
}
