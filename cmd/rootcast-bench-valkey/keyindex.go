package main

import (
	"slices"
	"strings"
	"sync"
)

const (
	// jobsPrefix has the only keys that a workload lists or deletes.
	jobsPrefix = "bench/job/"
	// groupDepth is the number of components in the prefix of one job.
	groupDepth = 4
)

// keyIndex stands for a program's knowledge of its own keys, since Valkey finds those of a prefix only by a scan
// of the whole store. It costs the server nothing. The zero value is empty, and it is safe for concurrent use.
type keyIndex struct {
	mutex sync.Mutex
	// groups is keyed by findGroup.
	groups map[string]map[string]struct{}
}

// findGroup returns the first groupDepth components of key, or all of key and false if it has fewer.
func findGroup(key string) (group string, isComplete bool) {
	end := 0
	for range groupDepth {
		length := strings.IndexByte(key[end:], '/')
		if length < 0 {
			return key, false
		}
		end += length + 1
	}
	return key[:end], true
}

func (x *keyIndex) addKey(key string) {
	if !strings.HasPrefix(key, jobsPrefix) {
		return
	}
	group, _ := findGroup(key)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.groups == nil {
		x.groups = map[string]map[string]struct{}{}
	}
	if x.groups[group] == nil {
		x.groups[group] = map[string]struct{}{}
	}
	x.groups[group][key] = struct{}{}
}

// findKeys returns the keys under prefix. The caller holds the mutex.
func (x *keyIndex) findKeys(prefix string) (keys []string) {
	groups := x.groups
	if group, isComplete := findGroup(prefix); isComplete {
		groups = map[string]map[string]struct{}{group: x.groups[group]}
	}
	for _, members := range groups {
		for key := range members {
			if strings.HasPrefix(key, prefix) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (x *keyIndex) listPrefix(prefix string) []string {
	x.mutex.Lock()
	keys := x.findKeys(prefix)
	x.mutex.Unlock()
	slices.Sort(keys)
	return keys
}

func (x *keyIndex) removePrefix(prefix string) []string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	keys := x.findKeys(prefix)
	for _, key := range keys {
		group, _ := findGroup(key)
		if delete(x.groups[group], key); len(x.groups[group]) == 0 {
			delete(x.groups, group)
		}
	}
	return keys
}
