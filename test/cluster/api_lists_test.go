package cluster

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/api"
	"github.com/fencefs/fencefs/client"
)

// requireNames compares the Name fields of a list.
func requireNames[Item any](items []Item, err error) func(c *Cluster, expected ...string) {
	return func(c *Cluster, expected ...string) {
		c.RequireSuccess(err)
		if !slices.EqualFunc(items, expected, func(item Item, name string) bool { return reflect.ValueOf(item).FieldByName("Name").String() == name }) {
			c.Fail("the list is %+v, expected %q", items, expected)
		}
	}
}

func TestAPIListsAreFilteredAndPaged(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{}, func(c *Cluster) {
		ctx := context.Background()
		apiClient, _ := c.newAPIClient()
		images := map[string]*modelFile{}
		for _, name := range []string{"b-2", "c", "b-10", "a", "b-1"} {
			images[name] = c.createModelFile(name, 4096)
			_, err := apiClient.RelocateImage(ctx, api.RelocateImageRequest{Name: name, Unit: map[bool]string{true: "unit0", false: "unit1"}[len(name) == 1]})
			c.RequireSuccess(err)
		}
		file := images["b-2"].open(c.Hosts[1], client.OpenOptions{})
		images["b-2"].execute(file, client.OperationWrite, 0, 4096, 2)
		for request, expected := range map[api.ListImagesRequest][]string{
			{}:                            {"a", "b-1", "b-10", "b-2", "c"},
			{Limit: 2}:                    {"a", "b-1"},
			{Limit: 2, After: "b-1"}:      {"b-10", "b-2"},
			{Limit: 2, After: "b-3"}:      {"c"},
			{Prefix: "b-1"}:               {"b-1", "b-10"},
			{Prefix: "b-", After: "a"}:    {"b-1", "b-10", "b-2"},
			{Prefix: "b-", After: "b-10"}: {"b-2"},
			{Prefix: "a", After: "b"}:     {},
			{HomeUnit: "unit0", After: "a", Limit: 1}: {"c"},
			{AttachedHost: "host1"}:                   {"b-2"},
		} {
			requireNames(apiClient.ListImages(ctx, request))(c, expected...)
		}
		images["b-2"].close(file)
		requireNames(apiClient.ListUsage(ctx, api.Page{Prefix: "b", After: "b-1", Limit: 1}))(c, "b-10")
		requireNames(apiClient.ListHosts(ctx, api.Page{After: "host0", Limit: 1}))(c, "host1")

		snapshots := []*modelFile{images["a"].createSnapshot("z1"), images["a"].createSnapshot("y"), images["a"].createSnapshot("z0")}
		clones := []*modelFile{snapshots[0].createClone("clone2"), snapshots[0].createClone("clone1"), snapshots[0].createClone("clone0")}
		firstPage, err := apiClient.ListSnapshots(ctx, api.ListSnapshotsRequest{Name: "a", Limit: 1})
		requireNames(firstPage, err)(c, "z1")
		requireNames(apiClient.ListSnapshots(ctx, api.ListSnapshotsRequest{Name: "a", Prefix: "z", AfterID: firstPage[0].ID}))(c, "z0")
		requireNames(apiClient.ListClones(ctx, api.ListClonesRequest{Name: "a@z1", After: "clone0", Limit: 1}))(c, "clone1")

		for _, host := range []*Host{c.Hosts[1], c.Hosts[0], c.Hosts[1], c.Hosts[1]} {
			file := images["c"].open(host, client.OpenOptions{})
			images["c"].execute(file, client.OperationWrite, 0, 4096, 2) // A fenced host takes a new key for it.
			images["c"].close(file)
			c.RequireSuccess(apiClient.FenceHost(ctx, api.NameRequest{Name: host.Name}))
		}
		events, err := apiClient.ListEvents(ctx, api.ListEventsRequest{})
		c.RequireSuccess(err)
		events = slices.DeleteFunc(events, func(event api.Event) bool { return event.Kind != "fence" || event.Subject != "host1" })
		if len(events) < 3 {
			c.Fail("host1 has the fences %+v, expected three", events)
		}
		page, err := apiClient.ListEvents(ctx, api.ListEventsRequest{Kind: "fence", Subject: "host1", AfterSequence: events[0].Sequence, Limit: 1})
		if err != nil || len(page) != 1 || page[0].Sequence != events[1].Sequence {
			c.Fail("the page is %+v with error %v, expected %+v", page, err, events[1])
		}
		deleteInOrder(slices.Concat(clones, snapshots, []*modelFile{images["a"], images["b-1"], images["b-10"], images["b-2"], images["c"]})...)
	})
}

func TestAPIListsATaskUntilItEnds(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{}, func(c *Cluster) {
		ctx := context.Background()
		apiClient, _ := c.newAPIClient()
		waitForTasks := func(description string, isExpected func([]api.Task) bool) {
			c.waitFor(description, func() bool {
				tasks, err := apiClient.ListTasks(ctx)
				return err == nil && isExpected(tasks)
			})
		}
		image := c.createModelFile("vm", 64<<10)
		_, err := apiClient.RelocateImage(ctx, api.RelocateImageRequest{Name: "vm", Unit: "unit0"})
		c.RequireSuccess(err)

		_, secondary := c.findRoles(c.Units[0])
		secondary.Kill()
		image.save(client.OperationWrite, 0, 4096, 2)
		waitForTasks("the resync", func(tasks []api.Task) bool {
			return len(tasks) == 1 && tasks[0].Kind == api.TaskResync && tasks[0].Subject == secondary.Name
		})
		secondary.Start()
		waitForTasks("the end of the resync", func(tasks []api.Task) bool { return len(tasks) == 0 })

		resume := joinActions(c.Units[1][0].Pause(), c.Units[1][1].Pause())
		c.RequireSuccess(apiClient.DrainUnit(ctx, api.DrainUnitRequest{Name: "unit0"}))
		waitForTasks("the drain", func(tasks []api.Task) bool {
			return slices.ContainsFunc(tasks, func(task api.Task) bool {
				return task.Kind == api.TaskDrain && task.Subject == "unit0" && *task.RemainingBytes >= 64<<10
			})
		})
		resume()
		waitForTasks("the end of the drain", func(tasks []api.Task) bool { return len(tasks) == 0 })
		if details, err := apiClient.GetImage(ctx, api.NameRequest{Name: "vm"}); err != nil || !slices.Equal(details.Units, []string{"unit1"}) {
			c.Fail("after the drain the image is %+v with error %v, expected it on unit1", details, err)
		}
		c.RequireSuccess(apiClient.DrainUnit(ctx, api.DrainUnitRequest{Name: "unit0", Cancel: true}))
		image.verify()
		image.delete()
	})
}
