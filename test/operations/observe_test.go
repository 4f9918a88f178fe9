package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

var metricNamePattern = regexp.MustCompile(`\brootcast_[a-z_]+`)

func (d *deployment) fetchPage(node *devcluster.Node, path string) (statusCode int, body string) {
	d.T.Helper()
	request, err := http.NewRequestWithContext(d.Ctx, http.MethodGet, "http://"+node.MetricsAddress+path, nil)
	requireNoError(d.T, err)
	request.Close = true
	waitUntil(d.Ctx, d.T, func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		contents, err := io.ReadAll(response.Body)
		statusCode, body = response.StatusCode, string(contents)
		return err
	})
	return statusCode, body
}

func (d *deployment) waitForPage(node *devcluster.Node, path string, expectedCode int, fragment string) (body string) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		var statusCode int
		if statusCode, body = d.fetchPage(node, path); statusCode != expectedCode || !strings.Contains(body, fragment) {
			return fmt.Errorf("%s of %s returned %d and %q, expected %d and %q", path, node.Name, statusCode, body, expectedCode, fragment)
		}
		return nil
	})
	return body
}

// waitForMetric waits until the series, which is a name and its labels, has at least the value minimum.
func (d *deployment) waitForMetric(node *devcluster.Node, series string, minimum float64) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		_, body := d.fetchPage(node, "/metrics")
		_, rest, _ := strings.Cut(body, "\n"+series+" ")
		text, _, _ := strings.Cut(rest, "\n")
		if value, err := strconv.ParseFloat(text, 64); err != nil || value < minimum {
			return fmt.Errorf("%s of %s is %q, expected at least %v", series, node.Name, text, minimum)
		}
		return nil
	})
}

func TestMetricsAndReadinessFollowTheCluster(t *testing.T) {
	t.Parallel()
	d := startDevDeployment(t, devcluster.Options{BrokerCount: 2, Fanout: 1, EnableMetrics: true})
	relay, leaf, leader := d.Brokers[0], d.Brokers[1], d.FindLeader()
	const secret = "confidential"
	session := d.openSession(leaf)
	token := d.CommitOperations(session, client.PutOperation(secret, []byte(secret)))
	for range 3 {
		_, err := session.Get(d.Ctx, secret)
		requireNoError(t, err)
	}
	go func() {
		_, _ = session.Get(d.Ctx, secret, client.AtLeast(client.Token{Store: token.Store, Version: token.Version + 1<<40}))
	}()
	for series, minimum := range map[string]float64{
		"rootcast_version": float64(token.Version), "rootcast_reads_total": 3, "rootcast_read_misses_total": 1,
		"rootcast_broker_fetched_keys_total": 1, "rootcast_commit_duration_seconds_count": 1, "rootcast_client_connections": 1,
		"rootcast_version_waiters": 1, `rootcast_refusals_total{reason="not_fresh"}`: 1, "rootcast_leader_reachable": 1,
		`rootcast_stage_duration_seconds_count{request="commit",stage="upstream"}`: 1, "rootcast_read_duration_seconds_count": 1,
		`rootcast_slow_requests_total{request="read"}`: 1, `rootcast_broker_parent_changes_total{reason="start"}`: 1,
		fmt.Sprintf(`rootcast_user_commits_total{user="%d"}`, os.Getuid()): 1,
	} {
		d.waitForMetric(leaf, series, minimum)
	}
	d.waitForMetric(relay, "rootcast_child_brokers", 1)
	for series, minimum := range map[string]float64{
		"rootcast_member_data_bytes": float64(2 * len(secret)), "rootcast_member_log_sync_duration_seconds_count": 1, "rootcast_member_elections_total": 1,
		`rootcast_member_stage_duration_seconds_count{stage="queue"}`: 1, `rootcast_member_stage_duration_seconds_count{stage="replication"}`: 1,
		`rootcast_member_stage_duration_seconds_count{stage="apply"}`: 1, `rootcast_member_leader_changes_total{reason="start"}`: 1,
	} {
		d.waitForMetric(leader, series, minimum)
	}
	pages := ""
	for _, node := range append([]*devcluster.Node{leaf}, d.Members...) {
		d.waitForPage(node, "/readyz", http.StatusOK, node.Name+": ok")
		d.waitForPage(node, "/debug/pprof/", http.StatusNotFound, "")
		pages += d.waitForPage(node, "/metrics", http.StatusOK, "\nrootcast_version_lag 0\n")
	}
	if strings.Contains(pages, secret) {
		t.Errorf("the metrics contain the key %q:\n%s", secret, pages)
	}
	requireKnownMetrics(t, pages)
	manifest, err := os.ReadFile(d.ManifestPath())
	requireNoError(t, err)
	requireContains(t, string(manifest), `"metrics_address": "`+leaf.MetricsAddress+`"`)

	d.stopNodes(d.Members[1:]...)
	for _, node := range []*devcluster.Node{leaf, d.Members[0]} {
		d.waitForPage(node, "/readyz", http.StatusServiceUnavailable, "no contact with a majority")
		d.waitForPage(node, "/healthz", http.StatusOK, node.Name+": ok")
	}
	d.waitForPage(leaf, "/metrics", http.StatusOK, "\nrootcast_leader_reachable 0\n")
	requireContains(t, d.runClientCommand(leaf, 75, "status"), "unreachable", "no majority: 1 of 3 voters")
	requireContains(t, d.runClientCommand(leaf, 75, "status", "--json"), `"has_majority":false`)
	d.StartNodes(d.Members[1])
	d.waitForPage(leaf, "/readyz", http.StatusOK, "ok")
}

// requireKnownMetrics checks that pages has every metric of the alert rules and of the documentation, and no undocumented one.
func requireKnownMetrics(t *testing.T, pages string) {
	t.Helper()
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	requireNoError(t, err)
	documentation, err := os.ReadFile("../../docs/monitoring.md")
	requireNoError(t, err)
	served, documented := metricNamePattern.FindAllString(pages, -1), metricNamePattern.FindAllString(string(documentation), -1)
	for _, name := range slices.Concat(metricNamePattern.FindAllString(string(rules), -1), documented) {
		if !slices.Contains(served, name) {
			t.Errorf("no node serves the metric %s", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (rootcast_\w+)`).FindAllStringSubmatch(pages, -1) {
		if !slices.Contains(documented, match[1]) {
			t.Errorf("docs/monitoring.md lacks the metric %s", match[1])
		}
	}
}

func TestStatusFindsSlowAndMissingBrokers(t *testing.T) {
	t.Parallel()
	const linkDelaySeconds = 0.3
	// broker1 relays to broker3 and broker5, and broker2 to broker4 and broker6.
	d := startDevDeployment(t, devcluster.Options{BrokerCount: 6, Fanout: 2, BeforeStart: func(cluster *devcluster.Cluster) error {
		cluster.Brokers[2].Argv = append(cluster.Brokers[2].Argv, "--link-delay", fmt.Sprint(linkDelaySeconds, "s"))
		return nil
	}})
	local := d.Brokers[5]
	waitForStates := func(expected string) {
		t.Helper()
		waitUntil(d.Ctx, t, func() error {
			var survey client.BrokerSurvey
			requireNoError(t, json.Unmarshal([]byte(d.runClientCommand(local, 0, "status", "--brokers", "--json")), &survey))
			var states []string
			for _, broker := range survey.Brokers {
				if states = append(states, broker.Name+"="+broker.State); broker.Name == "broker3" && broker.State == "ok" && broker.RoundTripSeconds < linkDelaySeconds {
					t.Errorf("the round trip omits the link delay of %v s: %+v", linkDelaySeconds, broker)
				}
			}
			if actual := strings.Join(states, " "); len(states) != len(d.Brokers) || !regexp.MustCompile(expected).MatchString(actual) {
				return fmt.Errorf("the brokers are %q, expected %q", actual, expected)
			}
			return nil
		})
	}
	waitForStates(`^broker3=ok( \w+=ok){5}$`)
	requireContains(t, d.runClientCommand(local, 0, "status", "--brokers"), "slow broker  broker3: ")
	requireNoError(t, d.Brokers[3].Kill())
	// The children of the paused relay move to the other.
	requireNoError(t, d.Brokers[0].Pause())
	waitForStates(`^broker1=silent broker4=missing broker3=ok( \w+=ok){3}$`)
	requireNoError(t, d.Brokers[0].Kill())
	requireNoError(t, d.Members[0].Kill())
	waitUntil(d.Ctx, t, func() error {
		output := d.runClientCommand(local, 0, "status", "--brokers")
		if !strings.Contains(output, "6: 4 ok, 0 silent, 2 missing\n") || !strings.Contains(output, "member member1: ") {
			return fmt.Errorf("unexpected output:\n%s", output)
		}
		return nil
	})
}

func TestNodeLogsJSONAndChecksItsMetricsAddress(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 2})
	listener, err := net.Listen("tcp", d.reserveAddress())
	requireNoError(t, err)
	defer listener.Close()
	arguments := slices.Clip(d.Brokers[0].Argv[1:])
	requireContains(t, runRootcast(t, 2, append(arguments, "--metrics-address", listener.Addr().String())...), "address already in use")
	requireContains(t, runRootcast(t, 2, append(arguments, "--log-format", "xml")...), `--log-format is "xml"`)

	for _, node := range d.Nodes() {
		node.Argv = append(node.Argv, "--log-format", "json")
	}
	d.bootstrapMembers()
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	d.stopNodes(d.Nodes()...)
	requireContains(t, d.readLog(d.Members[0]), `"address":"`+d.Members[0].Address+`"`)
	for _, node := range d.Nodes() {
		for line := range strings.Lines(d.readLog(node)) {
			var record struct{ Time, Level, Msg, Node string }
			if err := json.Unmarshal([]byte(line), &record); err != nil || record.Node != node.Name || record.Msg == "" {
				t.Errorf("log line %q of %s is not a JSON record: %v", line, node.Name, err)
			}
		}
	}
}
