package main

import (
	"bufio"
	"context"
	"errors"
	"math"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorBytes = 512

// metricsClient ignores the environment's HTTP proxy.
var metricsClient = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: 5 * time.Second}

// readMachine adds the kernel's totals. Times are in milliseconds, and those of the CPUs are summed over them.
func readMachine(values series) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	self, err := filesystem.Self()
	if err != nil {
		return err
	}
	stat, statErr := filesystem.Stat()
	interfaces, interfacesErr := filesystem.NetDev()
	disks, disksErr := devices.ProcDiskstats()
	snmp, snmpErr := self.Snmp()
	memory, memoryErr := filesystem.Meminfo()
	if err := errors.Join(statErr, interfacesErr, disksErr, snmpErr, memoryErr); err != nil {
		return err
	}
	cpu := stat.CPUTotal
	for name, seconds := range map[string]float64{
		"user": cpu.User + cpu.Nice, "system": cpu.System, "interrupt": cpu.IRQ + cpu.SoftIRQ, "steal": cpu.Steal, "idle": cpu.Idle, "iowait": cpu.Iowait,
	} {
		values["cpu/"+name] = math.Round(seconds * 1000)
	}
	values["cpu/count"], values["memory/available_mib"] = float64(len(stat.CPU)), float64(*memory.MemAvailable>>10)
	values["tcp/sent_segments"], values["tcp/received_segments"], values["tcp/resent_segments"] = *snmp.OutSegs, *snmp.InSegs, *snmp.RetransSegs
	for name, counts := range interfaces {
		values["net/"+name+"/sent_kib"], values["net/"+name+"/received_kib"] = float64(counts.TxBytes>>10), float64(counts.RxBytes>>10)
		values["net/"+name+"/dropped_packets"] = float64(counts.TxDropped + counts.RxDropped)
	}
	for _, disk := range disks {
		values["disk/"+disk.DeviceName+"/busy"], values["disk/"+disk.DeviceName+"/written_kib"] = float64(disk.IOsTotalTicks), float64(disk.WriteSectors*sectorBytes>>10)
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		// A kernel may lack pressure stall information.
		if pressure, err := filesystem.PSIStatsForResource(resource); err == nil {
			values["pressure/"+resource] = float64(pressure.Some.Total / 1000)
		}
	}
	return nil
}

// readMetrics adds a node's own series, and those of its garbage collector and its process.
func readMetrics(ctx context.Context, address string, includesBuckets bool, values series) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", http.NoBody)
	if err != nil {
		return err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		line, isSelected := strings.CutPrefix(lines.Text(), "rootcast_")
		isSelected = isSelected || strings.HasPrefix(line, "go_gc_duration_seconds_") || strings.HasPrefix(line, "process_resident")
		if separator := strings.LastIndexByte(line, ' '); isSelected && (includesBuckets || !strings.Contains(line, "_bucket{")) {
			if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) {
				values[strings.ReplaceAll(line[:separator], `"`, "")] = math.Round(value*1e4) / 1e4
			}
		}
	}
	return lines.Err()
}

// socketFieldPattern matches the round trip and the times for which data was queued, in milliseconds, and the counts of bytes.
var socketFieldPattern = regexp.MustCompile(` (rtt|busy|rwnd_limited|sndbuf_limited|bytes_acked|bytes_received|bytes_retrans|notsent|cwnd):([0-9.]+)`)

// readSockets adds the series LOCAL>PEER/FIELD of each socket that filter selects.
func readSockets(ctx context.Context, filter string, values series) error {
	output, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--no-header", "--oneline", "state", "established", filter).Output()
	for line := range strings.Lines(string(output)) {
		columns := strings.Fields(line)
		fields := append(socketFieldPattern.FindAllStringSubmatch(line, -1), []string{"", "receive_queue", columns[0]}, []string{"", "send_queue", columns[1]})
		for _, field := range fields {
			value, _ := strconv.ParseFloat(field[2], 64) // Both sources have only numbers.
			values[columns[2]+">"+columns[3]+"/"+field[1]] = math.Round(value*10) / 10
		}
	}
	return err
}
