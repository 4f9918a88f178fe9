package resp

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// redisVersion is the release of Redis whose replies the supported commands follow.
	redisVersion  = "7.0.0"
	maxLabelBytes = 256
)

func (c *connection) runPing(arguments [][]byte) error {
	if len(arguments) == 0 {
		c.output.appendStatus("PONG")
		return nil
	}
	if err := c.reserveValues(c.getContext(), len(arguments[0])); err != nil {
		return err
	}
	s, err := parsePing(arguments)
	if err != nil {
		return err
	}
	c.output.appendSharedValue(s.values[0], true)
	return nil
}

func (c *connection) runQuit([][]byte) error {
	c.output.appendStatus("OK")
	c.isClosing = true
	return nil
}

func (c *connection) runSelect(arguments [][]byte) error {
	if string(arguments[0]) != "0" {
		return fmt.Errorf("database %.64q does not exist: the store is database 0", arguments[0])
	}
	c.output.appendStatus("OK")
	return nil
}

// setLabel stores a connection's name or library. CLIENT INFO separates them with spaces.
func setLabel(label *string, text []byte) error {
	if len(text) > maxLabelBytes || bytes.ContainsFunc(text, func(character rune) bool { return character < '!' || character > '~' }) {
		return fmt.Errorf("name %.64q is invalid: expected at most %d visible ASCII characters", text, maxLabelBytes)
	}
	*label = string(text)
	return nil
}

func (c *connection) runHello(arguments [][]byte) error {
	output := &c.output
	if len(arguments) > 0 {
		version, err := parseInteger("the protocol version", arguments[0], math.MinInt64, math.MaxInt64)
		if err != nil {
			return fmt.Errorf("protocol version %.64q is not an integer: expected 2 or 3", arguments[0])
		}
		if version != 2 && version != 3 {
			return &redisError{"NOPROTO", fmt.Sprintf("protocol version %d is unsupported: expected 2 or 3", version)}
		}
		if options := arguments[1:]; len(options) > 0 {
			if len(options) != 2 || parseKeyword(options[0]) != "SETNAME" {
				return newOptionError(options[0], "[SETNAME name], and no AUTH: the socket identifies the user")
			}
			if err := setLabel(&c.name, options[1]); err != nil {
				return err
			}
		}
		output.isRESP3 = version == 3
	}
	protocol := int64(2)
	if output.isRESP3 {
		protocol = 3
	}
	output.appendMapHeader(7)
	for _, text := range []string{"server", "rootcast", "version", redisVersion, "proto"} {
		output.appendString(text)
	}
	output.appendInteger(protocol)
	output.appendString("id")
	output.appendInteger(c.id)
	for _, text := range []string{"mode", "standalone", "role", "master", "modules"} {
		output.appendString(text)
	}
	output.appendArrayHeader(0)
	return nil
}

// runInfo reports the fields that client libraries check. Like Redis, it ignores an unknown section.
func (c *connection) runInfo(arguments [][]byte) error {
	var sections []string
	for _, section := range []struct{ name, fields string }{
		{"Server", "redis_version:" + redisVersion + "\r\nserver_name:rootcast\r\nredis_mode:standalone"},
		{"Clients", fmt.Sprintf("connected_clients:%d\r\nmaxclients:%d", c.gateway.countConnections(), maxConnectionCount)},
		{"Persistence", "loading:0"},
		{"Replication", "role:master"},
		{"Cluster", "cluster_enabled:0"},
	} {
		selectsSection := func(argument []byte) bool {
			return slices.Contains([]string{strings.ToUpper(section.name), "DEFAULT", "ALL", "EVERYTHING"}, parseKeyword(argument))
		}
		if len(arguments) == 0 || slices.ContainsFunc(arguments, selectsSection) {
			sections = append(sections, "# "+section.name+"\r\n"+section.fields+"\r\n")
		}
	}
	c.output.appendVerbatim(strings.Join(sections, "\r\n"))
	return nil
}

// formatInfo returns the reply to CLIENT INFO. redis-py fails unless it has each of these integer
// fields. The constant ones describe features that the gateway lacks, or a connection that runs this command.
func (c *connection) formatInfo() string {
	in, out := c.input.buffer, c.output.buffer
	return fmt.Sprintf("id=%d name=%s age=%d idle=0 db=0 sub=0 psub=0 multi=-1 qbuf=%d qbuf-free=%d argv-mem=0 obl=%d oll=0 omem=0 tot-mem=%d lib-name=%s lib-ver=%s\n",
		c.id, c.name, time.Since(c.startTime)/time.Second, len(in), cap(in)-len(in), len(out), cap(in)+cap(out), c.libraryName, c.libraryVersion)
}

func (c *connection) runClient(arguments [][]byte) error {
	var label *string
	switch subcommand, count := parseKeyword(arguments[0]), len(arguments)-1; {
	case subcommand == "ID" && count == 0:
		c.output.appendInteger(c.id)
		return nil
	case subcommand == "GETNAME" && count == 0:
		c.output.appendValue([]byte(c.name), c.name != "")
		return nil
	case subcommand == "INFO" && count == 0:
		c.output.appendVerbatim(c.formatInfo())
		return nil
	case subcommand == "SETNAME" && count == 1:
		label = &c.name
	case subcommand == "SETINFO" && count == 2 && parseKeyword(arguments[1]) == "LIB-NAME":
		label = &c.libraryName
	case subcommand == "SETINFO" && count == 2 && parseKeyword(arguments[1]) == "LIB-VER":
		label = &c.libraryVersion
	default:
		return fmt.Errorf("unknown subcommand %.64q with %d arguments: expected ID, INFO, GETNAME, SETNAME or SETINFO", arguments[0], count)
	}
	if err := setLabel(label, arguments[len(arguments)-1]); err != nil {
		return err
	}
	c.output.appendStatus("OK")
	return nil
}
