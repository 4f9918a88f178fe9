package resp

import (
	"cmp"
	"fmt"
	"strings"
)

// command describes one supported command. If it has both parse and run, parse applies after MULTI.
type command struct {
	// minArguments and maxArguments do not count the name.
	minArguments, maxArguments int
	parse                      stepParser
	// run appends a reply unless it returns an error.
	run func(c *connection, arguments [][]byte) error
	// endsTransaction lets run be called after MULTI.
	endsTransaction bool
	// keepsTransaction means that the refusal of the command after MULTI does not abort the transaction.
	keepsTransaction bool
	// returnsValues is set for a read whose reply can be much larger than the command.
	returnsValues bool
}

const unlimited = maxArgumentCount

var commands = map[string]command{
	"GET":    {minArguments: 1, maxArguments: 1, parse: newKeyParser(stepGet), returnsValues: true},
	"MGET":   {minArguments: 1, maxArguments: unlimited, parse: newKeyParser(stepGetMany), returnsValues: true},
	"EXISTS": {minArguments: 1, maxArguments: unlimited, parse: newKeyParser(stepExists)},
	"STRLEN": {minArguments: 1, maxArguments: 1, parse: newKeyParser(stepLength)},
	"SET":    {minArguments: 2, maxArguments: unlimited, parse: parseSet},
	"SETNX":  {minArguments: 2, maxArguments: 2, parse: newPairParser(stepSetIfAbsent, setIfAbsent)},
	"SETEX":  {minArguments: 3, maxArguments: 3, parse: newExpiringSetParser("EX")},
	"PSETEX": {minArguments: 3, maxArguments: 3, parse: newExpiringSetParser("PX")},
	"MSET":   {minArguments: 2, maxArguments: unlimited, parse: newPairParser(stepSet, setAlways)},
	"APPEND": {minArguments: 2, maxArguments: 2, parse: newPairParser(stepAppend, setAlways)},
	"DEL":    {minArguments: 1, maxArguments: unlimited, parse: newKeyParser(stepDelete)},
	"UNLINK": {minArguments: 1, maxArguments: unlimited, parse: newKeyParser(stepDelete)},
	"INCR":   {minArguments: 1, maxArguments: 1, parse: newAddParser(1)},
	"DECR":   {minArguments: 1, maxArguments: 1, parse: newAddParser(-1)},
	"INCRBY": {minArguments: 2, maxArguments: 2, parse: newAddParser(1)},
	"DECRBY": {minArguments: 2, maxArguments: 2, parse: newAddParser(-1)},
	"SCAN":   {minArguments: 1, maxArguments: unlimited, run: (*connection).runScan, returnsValues: true},

	"MULTI":   {run: (*connection).runMulti, keepsTransaction: true},
	"EXEC":    {maxArguments: unlimited, run: (*connection).runExec, endsTransaction: true},
	"DISCARD": {run: (*connection).runDiscard, endsTransaction: true},
	"WATCH":   {minArguments: 1, maxArguments: unlimited, run: (*connection).runWatch, keepsTransaction: true},
	"UNWATCH": {run: (*connection).runUnwatch, parse: newKeyParser(stepUnwatch)},

	"HELLO":  {maxArguments: unlimited, run: (*connection).runHello},
	"CLIENT": {minArguments: 1, maxArguments: unlimited, run: (*connection).runClient},
	"INFO":   {maxArguments: unlimited, run: (*connection).runInfo},
	"SELECT": {minArguments: 1, maxArguments: 1, run: (*connection).runSelect},
	"PING":   {maxArguments: 1, run: (*connection).runPing, parse: parsePing},
	"ECHO":   {minArguments: 1, maxArguments: 1, run: (*connection).runPing, parse: parsePing},
	"QUIT":   {run: (*connection).runQuit, endsTransaction: true},

	"ROOTCAST.TOKEN":     {parse: newKeyParser(stepToken)},
	"ROOTCAST.DELPREFIX": {minArguments: 1, maxArguments: 2, parse: parseDeletePrefix},
	"ROOTCAST.OBSERVE":   {minArguments: 1, maxArguments: 1, run: (*connection).runObserve},
	"ROOTCAST.READMODE":  {minArguments: 1, maxArguments: 1, run: (*connection).runReadMode},
	"ROOTCAST.SYNC":      {run: (*connection).runSync},
	"ROOTCAST.READ":      {minArguments: 2, maxArguments: unlimited, run: (*connection).runRead, returnsValues: true},
	"ROOTCAST.WAITKEY":   {minArguments: 2, maxArguments: 2, run: (*connection).runWaitKey, returnsValues: true},
	"ROOTCAST.BARRIER":   {minArguments: 4, maxArguments: unlimited, run: (*connection).runBarrier},
}

// runCommand appends the command's reply, defers the command, or queues it in the transaction.
func (c *connection) runCommand(arguments [][]byte) {
	err := cmp.Or(c.checkEnding(), c.checkReplyBudget(arguments[0]))
	if err == nil && !c.tryDeferGet(arguments) {
		err = c.dispatchCommand(arguments[0], arguments[1:])
	}
	if err != nil {
		c.refuseCommand(err)
	}
}

// refuseCommand appends err as the command's reply, and makes an open transaction abort.
func (c *connection) refuseCommand(err error) {
	c.finishPending()
	if t := &c.transaction; t.isOpen && t.refusal == nil {
		t.refusal = err
	}
	c.replyWithError(err)
}

func (c *connection) dispatchCommand(rawName []byte, arguments [][]byte) error {
	name := parseKeyword(rawName)
	definition, isSupported := commands[name]
	switch {
	case !isSupported:
		return fmt.Errorf("unknown command %.64q: the gateway does not support it", rawName)
	case len(arguments) < definition.minArguments || len(arguments) > definition.maxArguments:
		return fmt.Errorf("wrong number of arguments for '%s' command", strings.ToLower(name))
	case definition.run != nil && (!c.transaction.isOpen || definition.endsTransaction):
		c.finishPending()
		if err := c.checkEnding(); err != nil {
			return err
		}
		c.startTimeout()
		return definition.run(c, arguments)
	case definition.keepsTransaction:
		c.replyWithError(fmt.Errorf("%s is not allowed inside MULTI", name))
		return nil
	case definition.parse == nil:
		return fmt.Errorf("%s is not supported inside MULTI", name)
	}
	s, err := definition.parse(arguments)
	switch {
	case err != nil:
		return err
	case c.transaction.isOpen:
		c.startTimeout()
		return c.queueStep(s)
	default:
		c.deferStep(s)
	}
	return nil
}
