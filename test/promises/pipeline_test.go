package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

// redisModel holds the keys of one pipeline, which nothing else writes.
type redisModel map[string]string

// executeCommand returns the reply that the command would get alone.
func (m redisModel) executeCommand(template, key, value string) string {
	old, exists := m[key]
	oldReply, existingCount := "nil", "0"
	if exists {
		oldReply, existingCount = old, "1"
	}
	switch template {
	case "GET key":
		return oldReply
	case "EXISTS key":
		return existingCount
	case "STRLEN key":
		return strconv.Itoa(len(old))
	case "DEL key":
		delete(m, key)
		return existingCount
	case "APPEND key value":
		m[key] += value
		return strconv.Itoa(len(m[key]))
	case "INCR key":
		number, err := strconv.Atoi(old)
		if exists && err != nil {
			return "ERR"
		}
		m[key] = strconv.Itoa(number + 1)
		return m[key]
	case "SET key value GET":
		m[key] = value
		return oldReply
	}
	if exists && strings.HasSuffix(template, "NX") || !exists && strings.HasSuffix(template, "XX") {
		return "nil"
	}
	m[key] = value
	return "OK"
}

var pipelineTemplates = []string{
	"GET key", "GET key", "EXISTS key", "STRLEN key", "DEL key", "APPEND key value", "INCR key",
	"SET key value", "SET key value GET", "SET key value NX", "SET key value XX",
}

// runRedisPipelines compares each reply with redisModel, up to the first failure.
func (w *worker) runRedisPipelines(load context.Context) {
	for poll.Sleep(load, 20*time.Millisecond) {
		connection, model, id := w.dialRedis(), redisModel{}, w.lastCommitID.Add(1)
		pipeline := connection.Pipeline()
		// Groups without NX and XX take another path after a conflict.
		templates := pipelineTemplates[:len(pipelineTemplates)-2*w.random.IntN(2)]
		var commands []*redis.Cmd
		var expectedReplies []string
		writeCount := 0
		for range 1 + w.random.IntN(100) {
			template, key, value := pickElement(w.random, templates), fmt.Sprintf("pipeline/%d/%d", id, w.random.IntN(4)), fmt.Sprint(1+w.random.IntN(8))
			if w.random.IntN(50) == 0 {
				value = strings.Repeat("x", pickElement(w.random, []int{1, 3000}))
			}
			if !slices.Contains([]string{"GET key", "EXISTS key", "STRLEN key"}, template) {
				writeCount++
			}
			var arguments []any
			for field := range strings.FieldsSeq(strings.NewReplacer("key", key, "value", value).Replace(template)) {
				arguments = append(arguments, field)
			}
			commands, expectedReplies = append(commands, pipeline.Do(w.Ctx, arguments...)), append(expectedReplies, model.executeCommand(template, key, value))
			if w.random.IntN(50) == 0 {
				pipeline.StrLen(w.Ctx, eventsKey) // Other workers' appends make the group conflict.
			}
		}
		w.updateLocked(func() { w.maxUnseenVersions += writeCount })
		_, _ = pipeline.Exec(w.Ctx) // Each command has its own error.
		w.checkPipelineReplies(commands, expectedReplies)
		w.reportError("close the Redis client", connection.Close())
	}
}

func (w *worker) checkPipelineReplies(commands []*redis.Cmd, expectedReplies []string) {
	for index, command := range commands {
		reply := fmt.Sprint(command.Val())
		switch err := convertRedisError(command.Err(), client.ErrOutcomeUnknown); {
		case client.IsRetryable(err) || errors.Is(err, client.ErrOutcomeUnknown):
			w.countCall("Redis pipelines: interrupted")
			return
		case errors.Is(err, redis.Nil):
			reply = "nil"
		case err != nil:
			reply, _, _ = strings.Cut(err.Error(), " ")
		}
		if reply != expectedReplies[index] {
			w.T.Errorf("command %d of a pipeline is %.200q, expected the reply %.40q", index, command, expectedReplies[index])
			return
		}
		w.countCall("Redis pipelines: replies")
	}
}
