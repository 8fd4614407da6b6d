package cluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/fencefs/fencefs/api"
	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

func (c *Cluster) loadAPIConfig() api.Config {
	settings, err := api.LoadConfig(c.deployment.AdminConfigPath())
	c.RequireSuccess(err)
	settings.Dial = c.NewNode("driver").machine.StartProcess().DialContext
	return settings
}

// contractChecker sends requests as a client in another language would, and compares them and their responses with api/openapi.yaml.
type contractChecker struct {
	*Cluster
	specification *openapi3.T
	httpClient    *http.Client
	address       string
	calledPaths   map[string]bool
	keyCount      int
}

func newContractChecker(c *Cluster) *contractChecker {
	specification, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	c.RequireSuccess(err)
	c.RequireSuccess(specification.Validate(context.Background()))
	for _, schema := range specification.Components.Schemas { // The file leaves room for the fields of later releases.
		schema.Value.AdditionalProperties.Has = new(false)
	}
	settings := c.loadAPIConfig()
	credentials, err := pki.LoadCredentials(settings.CredentialsFile)
	c.RequireSuccess(err)
	transport := &http.Transport{DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := settings.Dial(ctx, network, address)
		return tls.Client(socket, credentials.NewClientConfig(pki.RoleServer, "")), err
	}}
	return &contractChecker{c, specification, &http.Client{Transport: transport}, settings.Addresses[0], map[string]bool{}, 0}
}

func (k *contractChecker) validateJSON(subject string, content openapi3.Content, encoded []byte) {
	var value any
	k.RequireSuccess(json.Unmarshal(encoded, &value))
	if err := content.Get("application/json").Schema.Value.VisitJSON(value); err != nil {
		k.Fail("%s %s contradicts the specification: %v", subject, encoded, err)
	}
}

// postRequest returns the body of the response, and its error code unless it is a success.
func (k *contractChecker) postRequest(path, key, body string) ([]byte, api.ErrorCode) {
	request, err := http.NewRequest(http.MethodPost, "https://"+k.address+path, strings.NewReader(body))
	k.RequireSuccess(err)
	request.Header.Set(admin.KeyHeader, key)
	response, err := k.httpClient.Do(request)
	k.RequireSuccess(err)
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	k.RequireSuccess(err)
	if response.StatusCode == http.StatusOK {
		return encoded, ""
	}
	k.validateJSON("the error of "+path, k.specification.Components.Responses["Error"].Value.Content, encoded)
	var failure api.Error
	k.RequireSuccess(json.Unmarshal(encoded, &failure))
	return encoded, failure.Code
}

func (k *contractChecker) requireCode(expected api.ErrorCode, path, key, body string) []byte {
	k.calledPaths[path] = true
	encoded, code := k.postRequest(path, key, body)
	if code != expected {
		k.Fail("%s %s returned code %q, expected %q: %s", path, body, code, expected, encoded)
	}
	return encoded
}

// callTwice requires a success, and that a repeat does what the operation's x-repeat says.
func (k *contractChecker) callTwice(path, body string) {
	operation := k.specification.Paths.Value(path).Post
	k.validateJSON("the request to "+path, operation.RequestBody.Value.Content, []byte(body))
	k.keyCount++
	key := fmt.Sprint("key", k.keyCount)
	encoded := k.requireCode("", path, key, body)
	if content := operation.Responses.Status(http.StatusOK).Value.Content; content.Get("application/json") != nil {
		k.validateJSON("the response of "+path, content, encoded)
		k.requireDecodable(operation.OperationID, encoded)
	}
	if operation.Extensions["x-repeat"] != string(admin.Refused) {
		k.requireCode("", path, key, body)
	} else if repeated, code := k.postRequest(path, key, body); code != api.CodeAlreadyExists && code != api.CodeNotFound {
		k.Fail("the repeat of %s %s returned %s, expected already_exists or not_found", path, body, repeated)
	}
}

// requireDecodable fails unless the result of the generated client's method has every field of a response.
func (k *contractChecker) requireDecodable(methodName string, encoded []byte) {
	method, found := reflect.TypeFor[*api.Client]().MethodByName(methodName)
	if !found {
		k.Fail("api.Client has no method %s; run 'go generate ./api'", methodName)
	}
	result := any(&api.Empty{})
	if method.Type.NumOut() > 1 {
		result = reflect.New(method.Type.Out(0)).Interface()
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	k.RequireSuccess(decoder.Decode(result))
}

func (k *contractChecker) encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	k.RequireSuccess(err)
	return string(encoded)
}

// callQueries calls every operation that is read-only and needs no argument.
func (k *contractChecker) callQueries() {
	for _, path := range k.specification.Paths.InMatchingOrder() {
		operation := k.specification.Paths.Value(path).Post
		if operation.Extensions["x-repeat"] == string(admin.ReadOnly) && len(operation.RequestBody.Value.Content.Get("application/json").Schema.Value.Required) == 0 {
			k.callTwice(path, `{}`)
		}
	}
}

func (k *contractChecker) checkImageOperations() {
	k.callTwice("/v1/image/create", `{"name": "vm", "size_bytes": 65536}`)
	k.requireCode(api.CodeAlreadyExists, "/v1/image/create", "", `{"name": "vm", "size_bytes": 65536}`)
	k.requireCode(api.CodeKeyReused, "/v1/image/create", fmt.Sprint("key", k.keyCount), `{"name": "other", "size_bytes": 65536}`)
	k.requireCode(api.CodeInvalidArgument, "/v1/image/create", strings.Repeat("k", admin.MaxKeyLength+1), `{"name": "other", "size_bytes": 65536}`)
	k.requireCode(api.CodeInvalidArgument, "/v1/image/create", "", `{"name": "other", "size": 65536}`)
	k.requireCode(api.CodeInvalidArgument, "/v1/image/create", "", `{"name": "other", "size_bytes": 65536, "extent_size_bytes": 5}`)
	k.requireCode(api.CodeInvalidArgument, "/v1/image/create", "", `{"name": "other", "size_bytes": 65536}{"name": "second"}`)
	k.requireCode(api.CodeInvalidArgument, "/v1/image/create", "", "{\"name\": \"Latin-1 \xe9\", \"size_bytes\": 65536}")
	k.requireCode(api.CodeNotFound, "/v1/image/info", "", `{"name": "other"}`)
	k.requireCode(api.CodeFailedPrecondition, "/v1/image/resize", "", `{"name": "vm", "size_bytes": 4096}`)
	k.requireCode(api.CodeUnknownOperation, "/v1/image/unknown", "", `{}`)
	k.callTwice("/v1/image/limit", `{"name": "vm", "limits": {"total_iops_sec": 1000}}`)

	image := &modelFile{k.Cluster, "vm", make([]byte, 65536)}
	file := image.open(k.Hosts[0], client.OpenOptions{})
	image.execute(file, client.OperationWrite, 0, 8192, 1)
	k.callTwice("/v1/image/info", `{"name": "vm"}`)
	k.requireCode(api.CodeInUse, "/v1/image/delete", "", `{"name": "vm"}`)
	k.callTwice("/v1/image/watch", `{"name": "vm"}`)
	image.close(file)

	for _, step := range [][2]string{
		{"image/resize", `{"name": "vm", "size_bytes": 131072}`},
		{"image/resize", `{"name": "vm", "size_bytes": 65536, "allow_shrink": true}`},
		{"image/move", `{"name": "vm", "host": "host1"}`},
		{"image/pin", `{"name": "vm", "pinned": true}`},
		{"image/allow-restore", `{"name": "vm"}`},
		{"image/relocate", `{"name": "vm", "unit": "unit1"}`},
		{"snapshot/plan", `{"name": "first"}`},
		{"snapshot/create", `{"names": ["vm@first"]}`},
		{"snapshot/rename", `{"name": "vm@first", "new_name": "base"}`},
		{"snapshot/rollback", `{"name": "vm@base"}`},
		{"image/clone", `{"name": "vm@base", "clone_names": ["clone"]}`},
		{"snapshot/list", `{"name": "vm"}`},
		{"image/children", `{"name": "vm@base"}`},
		{"image/du", `{"name": "vm"}`},
		{"image/rename", `{"name": "clone", "new_name": "renamed"}`},
	} {
		k.callTwice("/v1/"+step[0], step[1])
	}
	k.requireCode(api.CodeHasSnapshots, "/v1/image/delete", "", `{"name": "vm"}`)
	k.callQueries()
	k.callTwice("/v1/snapshot/spread", `{"name": "vm@base"}`)
	k.callTwice("/v1/snapshot/delete", `{"name": "vm.base.unit0@base"}`)
	k.callTwice("/v1/snapshot/delete", `{"name": "vm@base"}`)
	for _, name := range []string{"vm.base.unit0", "renamed", "vm"} {
		k.callTwice("/v1/image/delete", k.encodeJSON(admin.NameRequest{Name: name}))
	}
}

func (k *contractChecker) checkHostOperations() {
	k.callTwice("/v1/host/add", `{"name": "stock", "networks": ["198.51.100.0/24"], "initiator_name": "iqn.2026-01.example:stock"}`)
	k.callTwice("/v1/host/login", `{"name": "stock"}`)
	k.callTwice("/v1/host/fence", `{"name": "host0"}`)
	k.callTwice("/v1/host/remove", `{"name": "stock"}`)
}

func (k *contractChecker) checkUnitOperations() {
	k.callTwice("/v1/healing/pause", `{}`)
	k.callTwice("/v1/unit/rebalance", `{"dry_run": true}`)
	k.callTwice("/v1/unit/rebalance/cancel", `{}`)
	k.callTwice("/v1/unit/convert", `{"name": "unit0"}`)
	k.callTwice("/v1/unit/recheck", `{"name": "unit0"}`)

	secondary, _ := k.FindReplica(k.Units[0][1])
	k.callTwice("/v1/unit/remove-replica", k.encodeJSON(admin.RemoveReplicaRequest{Name: secondary.Name}))
	k.callQueries()
	k.callTwice("/v1/acknowledge", `{"name": "unit0"}`)
	k.callTwice("/v1/unit/add-replica", k.encodeJSON(admin.AddUnitReplicaRequest{Unit: "unit0", Replica: secondary.UnitReplica}))
	k.WaitUntilSettled()

	k.callTwice("/v1/unit/create", `{"name": "added"}`)
	k.WaitUntilSettled()
	k.callTwice("/v1/unit/drain", `{"name": "added"}`)
	k.callQueries()
	k.callTwice("/v1/unit/remove", `{"name": "added"}`)

	k.callTwice("/v1/machine/maintenance", `{"name": "store3", "duration": "10m"}`)
	k.callQueries()
	k.callTwice("/v1/machine/maintenance", `{"name": "store3", "duration": "0s"}`)
	k.callTwice("/v1/disk/fail", `{"name": "store3"}`)
	k.callTwice("/v1/disk/restore", `{"name": "store3"}`)
	k.callTwice("/v1/disk/erase", `{"name": "store3-0"}`)
	replica := config.UnitReplica{Name: "new-0", ISCSIAddress: "192.0.2.250:3260", ControlAddress: "192.0.2.250:7403", MirrorAddress: "192.0.2.250:7404"}
	k.callTwice("/v1/machine/add", k.encodeJSON(admin.AddMachineRequest{Machine: config.Machine{Name: "new", Slots: []config.Slot{{UnitReplica: replica, Disk: "/srv", Size: unitSize}}}}))
	k.callTwice("/v1/machine/remove", `{"name": "new"}`)
	k.callTwice("/v1/healing/resume", `{}`)
	k.requireCode(api.CodeAlreadyExists, "/v1/unit/add", "", k.encodeJSON(config.LogicalUnit{Name: "unit0", TargetName: "iqn.2026-01.example:unit0", Replicas: []config.UnitReplica{replica}}))
	k.requireCode(api.CodeInvalidArgument, "/v1/unit/add-external", "", `{"name": "external", "url": "no URL"}`)
}

func (k *contractChecker) checkServerOperations() {
	k.callTwice("/v1/backup", `{}`)
	k.callTwice("/v1/backup/protect", `{}`)
	k.callTwice("/v1/server/add", `{"name": "added", "nfs_address": "192.0.2.251:2049", "raft_address": "192.0.2.251:7401", "admin_address": "192.0.2.251:7402"}`)
	k.callTwice("/v1/server/remove", `{"name": "added"}`)
	k.requireCode(api.CodeNoLeader, "/v1/server/trust-disk", "", `{"name": "server1"}`)
	k.requireCode(api.CodeAlreadyExists, "/v1/bootstrap", "", `{}`)
}

func TestAPIMatchesItsSpecification(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 4, SlotsPerMachine: 2, UnitCount: 2, HealingTimeout: healingTimeout}, func(c *Cluster) {
		checker := newContractChecker(c)
		for _, check := range []func(){checker.callQueries, checker.checkImageOperations, checker.checkHostOperations, checker.checkUnitOperations, checker.checkServerOperations} {
			c.RequireProgress("the calls", check)
		}
		for path := range admin.Operations {
			if checker.specification.Paths.Value(path) == nil {
				c.Fail("the specification lacks %s; run 'go generate ./api'", path)
			}
		}
		for path := range checker.specification.Paths.Map() {
			if !checker.calledPaths[path] {
				c.Fail("this test does not call %s", path)
			}
		}
	})
}

func (c *Cluster) newAPIClient() (apiClient *api.Client, dialCount *int) {
	settings, dialCount := c.loadAPIConfig(), new(0)
	dial := settings.Dial
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		*dialCount++
		return dial(ctx, network, address)
	}
	apiClient, err := api.NewClient(settings)
	c.RequireSuccess(err)
	return apiClient, dialCount
}

func TestAPIClientRefusesAKeyThatAHeaderCannotCarry(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		apiClient, _ := c.newAPIClient()
		for key, expected := range map[string]api.ErrorCode{
			"order\n": api.CodeInvalidArgument, "order ": api.CodeInvalidArgument, " ": api.CodeInvalidArgument, "order é": api.CodeNotFound,
		} {
			err := apiClient.DeleteImage(api.WithIdempotencyKey(context.Background(), key), api.DeleteImageRequest{Name: "absent"})
			if api.GetErrorCode(err) != expected {
				c.Fail("the call with key %q returned %v, expected %s", key, err, expected)
			}
		}
	})
}

func TestAPIClientKeepsItsConnectionAndLeavesAPausedLeader(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		ctx := context.Background()
		apiClient, dialCount := c.newAPIClient()
		for range 10 {
			c.RequireSuccess(apiClient.CreateImage(ctx, api.CreateImageRequest{Name: "vm", SizeBytes: 4096}))
			if err := apiClient.CreateImage(ctx, api.CreateImageRequest{Name: "vm", SizeBytes: 4096}); api.GetErrorCode(err) != api.CodeAlreadyExists {
				c.Fail("a second creation returned %v, expected already_exists", err)
			}
			c.RequireSuccess(apiClient.DeleteImage(ctx, api.DeleteImageRequest{Name: "vm"}))
		}
		if *dialCount > 2 {
			c.Fail("30 calls opened %d connections, expected at most one to a follower and one to the leader", *dialCount)
		}
		for _, injectFault := range []func(*Node) (heal func()){(*Node).Pause, func(leader *Node) func() { leader.CutPower(); return leader.Start }} {
			requireNames(apiClient.ListImages(ctx, api.ListImagesRequest{}))(c)
			heal, startTime := injectFault(c.FindLeader()), time.Now()
			err := apiClient.RemoveUnit(ctx, api.NameRequest{Name: "absent"}) // The client must not repeat it after it was sent.
			if api.GetErrorCode(err) != api.CodeNotFound || time.Since(startTime) > 8*time.Second {
				c.Fail("the call returned %v after %v, expected not_found from the next leader", err, time.Since(startTime))
			}
			heal()
			c.WaitUntilHealthy()
		}
	})
}

// The leader is killed at another step of each change. Its client repeats the change, and so does a restarted driver after later changes.
func TestKeyedChangesTakeEffectOnceAcrossLeaderChanges(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
		apiClient, _ := c.newAPIClient()
		image := c.createModelFile("vm", 64<<10)
		changes := []func(context.Context) error{
			func(ctx context.Context) error {
				return apiClient.CreateImage(ctx, api.CreateImageRequest{Name: "empty", SizeBytes: 4096})
			},
			func(ctx context.Context) error {
				return apiClient.CreateSnapshots(ctx, api.CreateSnapshotsRequest{Names: []string{"vm@first"}})
			},
			func(ctx context.Context) error {
				return apiClient.RenameSnapshot(ctx, api.RenameSnapshotRequest{Name: "vm@first", NewName: "base"})
			},
			func(ctx context.Context) error {
				return apiClient.CloneSnapshot(ctx, api.CloneSnapshotRequest{Name: "vm@base", CloneNames: []string{"clone"}})
			},
			func(ctx context.Context) error {
				return apiClient.RenameImage(ctx, api.RenameImageRequest{Name: "clone", NewName: "empty", Overwrite: true})
			},
			func(ctx context.Context) error {
				return apiClient.DeleteImage(ctx, api.DeleteImageRequest{Name: "empty"})
			},
			func(ctx context.Context) error {
				return apiClient.RollBackImage(ctx, api.SnapshotRequest{Name: "vm@base"})
			},
			func(ctx context.Context) error {
				return apiClient.DeleteSnapshot(ctx, api.SnapshotRequest{Name: "vm@base"})
			},
		}
		for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 600 * time.Microsecond {
			newContext := func(index int) context.Context {
				return api.WithIdempotencyKey(context.Background(), fmt.Sprint(delay, "/", index))
			}
			for index, change := range changes {
				leader, isKilled := c.FindLeader(), make(chan struct{})
				time.AfterFunc(delay, func() {
					leader.Kill()
					close(isKilled)
				})
				c.RequireProgress("the change", func() {
					err := change(newContext(index))
					for api.GetErrorCode(err) == api.CodeUnavailable {
						err = change(newContext(index))
					}
					c.RequireSuccess(err)
				})
				<-isKilled
				leader.Start()
				c.WaitUntilHealthy()
			}
			// A second effect would now delete, replace or roll back data.
			image.save(client.OperationWrite, 0, 8<<10, 2)
			snapshot, other := image.createSnapshot("base"), c.createModelFile("empty", 4096)
			image.save(client.OperationWrite, 0, 8<<10, 3)
			for index, change := range changes {
				c.RequireSuccess(change(newContext(index)))
			}
			requireNames(apiClient.ListImages(context.Background(), api.ListImagesRequest{}))(c, "empty", "vm")
			image.verify()
			deleteInOrder(other, snapshot)
		}
		image.delete()
	})
}
