# 'go generate ./api' writes api/openapi.yaml from package internal/admin and tools/openapi/preamble.yaml.
openapi: 3.0.3
info:
  title: fencefs admin API
  version: 0.5.0
  description: >-
    Every operation is a POST of JSON over mutual TLS, with the cluster's admin.pem as the certificate, the key and the authority.
    A follower redirects to the leader with 307. A request with an unknown field is refused.
    Later releases may add operations, optional request fields, response fields and values of enumerations.
    docs/api.md describes errors, repeats, paging and progress.
servers:
  - url: https://{address}
    variables:
      address:
        default: 192.0.2.10:7402
        description: One of the admin_addresses in admin.toml.
paths:
  /v1/acknowledge:
    post:
      description: AcknowledgeDisk ends the warning that a server or unit replica has joined with an empty disk, or that a unit has one copy. It can be repeated safely.
      operationId: AcknowledgeDisk
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/backup:
    post:
      description: DownloadBackup streams a snapshot of the metadata. It can be repeated safely.
      operationId: DownloadBackup
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/octet-stream:
              schema:
                format: binary
                type: string
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/backup/protect:
    post:
      description: ProtectBackup makes the reuse logs keep, for a day, what a server's state of about now needs. It can be repeated safely.
      operationId: ProtectBackup
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/bootstrap:
    post:
      description: Bootstrap founds a cluster on empty servers. Once the cluster exists, it fails with already_exists. It can be repeated safely.
      operationId: Bootstrap
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/check:
    post:
      description: CheckCluster compares the metadata with itself and with the units. It changes nothing.
      operationId: CheckCluster
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/CheckReport'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/check/deep:
    post:
      description: CheckClusterDeeply is CheckCluster that also reads every map page of the units' layers. It changes nothing.
      operationId: CheckClusterDeeply
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/CheckReport'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/disk/erase:
    post:
      description: EraseSlot deletes a copy that healing keeps. It can be repeated safely.
      operationId: EraseSlot
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/disk/fail:
    post:
      description: FailDisk replaces the replicas of a disk. It takes the name of a disk, of one of its slots, or of a machine for all of its disks. It can be repeated safely.
      operationId: FailDisk
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/disk/list:
    post:
      description: ListDisks returns the file systems that have replica slots. It changes nothing.
      operationId: ListDisks
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Disk'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/disk/restore:
    post:
      description: RestoreDisk lets a failed disk receive replicas again. It takes the same names as FailDisk. It can be repeated safely.
      operationId: RestoreDisk
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/events:
    post:
      description: ListEvents returns the last 10,000 events, oldest first. It changes nothing.
      operationId: ListEvents
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ListEventsRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Event'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/findings:
    post:
      description: ListFindings says why units wait. It changes nothing.
      operationId: ListFindings
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Finding'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/healing/pause:
    post:
      description: PauseHealing stops the automatic replacement of replicas. It can be repeated safely.
      operationId: PauseHealing
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/healing/resume:
    post:
      description: ResumeHealing ends the pause of PauseHealing. It can be repeated safely.
      operationId: ResumeHealing
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/host/add:
    post:
      description: AddStockHost adds or updates a host that mounts with the Linux NFS client. It can be repeated safely.
      operationId: AddStockHost
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/StockHost'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/host/fence:
    post:
      description: FenceHost revokes a host's keys on every unit. A running host then gets new ones, which a repeat revokes too. It can be repeated safely.
      operationId: FenceHost
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/host/list:
    post:
      description: ListHosts returns the client machines, ordered by name. It changes nothing.
      operationId: ListHosts
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Page'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Host'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/host/login:
    post:
      description: GetStockHostLogin returns the iSCSI credentials of a stock host. It changes nothing.
      operationId: GetStockHostLogin
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/CHAPCredentials'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/host/remove:
    post:
      description: RemoveHost fences a host and revokes its credentials. It can be repeated safely.
      operationId: RemoveHost
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RemoveHostRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/allow-restore:
    post:
      description: AllowRestore admits the next restore of saved memory on an image. A repeat after that restore admits another. It can be repeated safely.
      operationId: AllowRestore
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/LastChange'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/children:
    post:
      description: ListClones returns the direct clones of a snapshot, or of any snapshot that an image has had. It changes nothing.
      operationId: ListClones
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ListClonesRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Image'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/image/clone:
    post:
      description: CloneSnapshot creates images that share the content of IMAGE@SNAP. A repeat with the same idempotency key succeeds without a second effect.
      operationId: CloneSnapshot
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/CloneSnapshotRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/image/create:
    post:
      description: CreateImage creates a thin image. A repeat with the same idempotency key succeeds without a second effect.
      operationId: CreateImage
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/CreateImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/image/delete:
    post:
      description: DeleteImage deletes an image that has no snapshots. A repeat with the same idempotency key succeeds without a second effect.
      operationId: DeleteImage
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/DeleteImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/image/du:
    post:
      description: MeasureImage returns the space of each snapshot of an image, oldest first, and then its own. It asks the image's units. It changes nothing.
      operationId: MeasureImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/ImageUsage'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/image/info:
    post:
      description: GetImage returns an image with its attachments, and what it waits for. It changes nothing.
      operationId: GetImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ImageDetails'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/image/limit:
    post:
      description: LimitImage sets limits of an image's requests and bandwidth. It can be repeated safely.
      operationId: LimitImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/LimitImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/list:
    post:
      description: ListImages returns the images, ordered by name. It changes nothing.
      operationId: ListImages
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ListImagesRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Image'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/image/move:
    post:
      description: MoveImage takes an image from its holder and assigns it to a host. It can be repeated safely.
      operationId: MoveImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/MoveImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/pin:
    post:
      description: PinImage sets whether only the image's host may write it. It can be repeated safely.
      operationId: PinImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/PinImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/relocate:
    post:
      description: RelocateImage moves or flattens one batch of extents. Repeat it until no bytes remain. It can be repeated safely.
      operationId: RelocateImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RelocateImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/RelocationProgress'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/rename:
    post:
      description: RenameImage renames an image and its snapshots. A repeat with the same idempotency key succeeds without a second effect.
      operationId: RenameImage
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RenameImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/image/resize:
    post:
      description: ResizeImage sets the size of an image. It can be repeated safely.
      operationId: ResizeImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ResizeImageRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/image/watch:
    post:
      description: WatchImage makes the image's writers save their writes and return their layouts. It can be repeated safely.
      operationId: WatchImage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ImageVersion'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/machine/add:
    post:
      description: AddMachine adds or updates a machine and its slots. It can be repeated safely.
      operationId: AddMachine
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/AddMachineRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/machine/list:
    post:
      description: ListMachines returns the machines that have replica slots. It changes nothing.
      operationId: ListMachines
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Machine'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/machine/maintenance:
    post:
      description: SetMaintenance begins, extends or ends the maintenance of a machine. A repeat counts the duration from its own time. It can be repeated safely.
      operationId: SetMaintenance
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/MaintenanceRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/machine/remove:
    post:
      description: RemoveMachine removes a machine that has no replica. Once it has taken effect, a repeat fails and changes nothing.
      operationId: RemoveMachine
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/server/add:
    post:
      description: AddServer adds a metadata server, or updates its addresses. It can be repeated safely.
      operationId: AddServer
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Peer'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/server/backup:
    post:
      description: DownloadServerBackup streams a snapshot of the metadata that the answering server has applied, with or without a leader. It changes nothing.
      operationId: DownloadServerBackup
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/octet-stream:
              schema:
                format: binary
                type: string
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/server/remove:
    post:
      description: RemoveServer removes a metadata server, unless the others would have no quorum. Once it has taken effect, a repeat fails and changes nothing.
      operationId: RemoveServer
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/server/report:
    post:
      description: GetServerReport returns the answering server's own view, with or without a leader. A server's certificate may call it too. It changes nothing.
      operationId: GetServerReport
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ServerReport'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/server/trust-disk:
    post:
      description: TrustDisk makes a recovering server vote with the disk that it has. That server answers, instead of the leader. Once it has taken effect, a repeat fails and changes nothing.
      operationId: TrustDisk
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/snapshot/create:
    post:
      description: CreateSnapshots takes the snapshots of a group of images at one moment. Each name is IMAGE@SNAP. A repeat with the same idempotency key succeeds without a second effect.
      operationId: CreateSnapshots
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/CreateSnapshotsRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/snapshot/delete:
    post:
      description: DeleteSnapshot deletes IMAGE@SNAP. Its clones stay. A repeat with the same idempotency key succeeds without a second effect.
      operationId: DeleteSnapshot
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/SnapshotRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/snapshot/list:
    post:
      description: ListSnapshots returns the snapshots of an image, oldest first. It changes nothing.
      operationId: ListSnapshots
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ListSnapshotsRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Snapshot'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/snapshot/plan:
    post:
      description: PlanSnapshots returns the groups that give every image a snapshot with a name, which has no IMAGE@. It changes nothing.
      operationId: PlanSnapshots
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/CreateSnapshotsRequest'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/snapshot/rename:
    post:
      description: RenameSnapshot renames IMAGE@SNAP. A repeat with the same idempotency key succeeds without a second effect.
      operationId: RenameSnapshot
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RenameSnapshotRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/snapshot/rollback:
    post:
      description: RollBackImage gives an image the content of its snapshot IMAGE@SNAP. A repeat with the same idempotency key succeeds without a second effect.
      operationId: RollBackImage
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/SnapshotRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: keyed
  /v1/snapshot/spread:
    post:
      description: SpreadSnapshot takes one step towards a copy on every unit. Repeat it until it is done. It can be repeated safely.
      operationId: SpreadSnapshot
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/SpreadProgress'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/status:
    post:
      description: GetStatus returns the health, the space, the servers and the units. It changes nothing.
      operationId: GetStatus
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Status'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/task/list:
    post:
      description: ListTasks returns the progress of the work that continues after its request, also at a new leader. A task that has ended is absent. It changes nothing.
      operationId: ListTasks
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Task'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/unit/add:
    post:
      description: AddUnit adds a logical unit whose replicas are running. Once it has taken effect, a repeat fails and changes nothing.
      operationId: AddUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/LogicalUnit'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/unit/add-external:
    post:
      description: AddExternalUnit adds a logical unit of a third-party iSCSI target. Once it has taken effect, a repeat fails and changes nothing.
      operationId: AddExternalUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/AddExternalUnitRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/unit/add-replica:
    post:
      description: AddUnitReplica adds a mirror to a unit. Once it has taken effect, a repeat fails and changes nothing.
      operationId: AddUnitReplica
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/AddUnitReplicaRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/unit/convert:
    post:
      description: ConvertUnit starts or cancels the conversion of a unit to the ring engine. It can be repeated safely.
      operationId: ConvertUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/ConvertUnitRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/unit/create:
    post:
      description: CreateUnit makes a mirrored unit of two free slots. Once it has taken effect, a repeat fails and changes nothing.
      operationId: CreateUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/CreateUnitRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/unit/drain:
    post:
      description: DrainUnit starts or cancels moving a unit's extents to the other units. It can be repeated safely.
      operationId: DrainUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/DrainUnitRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/unit/rebalance:
    post:
      description: Rebalance plans a rebalance and starts it. While one is running, it returns what remains of that one. A repeat after its end plans another. It can be repeated safely.
      operationId: Rebalance
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RebalanceRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/RebalancePlan'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/unit/rebalance/cancel:
    post:
      description: CancelRebalance abandons the remaining steps. What has moved stays. It can be repeated safely.
      operationId: CancelRebalance
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/unit/rebalance/progress:
    post:
      description: GetRebalanceProgress describes the running or the latest rebalance. It changes nothing.
      operationId: GetRebalanceProgress
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Empty'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/RebalanceProgress'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
  /v1/unit/recheck:
    post:
      description: RecheckUnit makes the leader examine the disk of a quarantined unit again. It can be repeated safely.
      operationId: RecheckUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RecheckUnitRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: idempotent
  /v1/unit/remove:
    post:
      description: RemoveUnit removes a unit that has no data. Once it has taken effect, a repeat fails and changes nothing.
      operationId: RemoveUnit
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/NameRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/unit/remove-replica:
    post:
      description: RemoveUnitReplica removes one replica of a mirrored unit. Once it has taken effect, a repeat fails and changes nothing.
      operationId: RemoveUnitReplica
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/RemoveReplicaRequest'
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/Empty'
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: refused
  /v1/usage:
    post:
      description: ListUsage returns the space and the cumulative I/O of each image, ordered by name. It asks the units that have snapshots. It changes nothing.
      operationId: ListUsage
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/Page'
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: '#/components/schemas/Usage'
                type: array
          description: Success.
        default:
          $ref: '#/components/responses/Error'
      x-repeat: read-only
components:
  parameters:
    IdempotencyKey:
      description: A string that is unique to this request and its repeats, such as a UUID.
      in: header
      name: Idempotency-Key
      schema:
        maxLength: 255
        type: string
  responses:
    Error:
      content:
        application/json:
          schema:
            $ref: '#/components/schemas/Error'
      description: A redirect to the leader (307), or a failure.
  schemas:
    AddExternalUnitRequest:
      description: adds a logical unit of a third-party iSCSI target.
      properties:
        name:
          type: string
          x-go-name: Name
        overwrite:
          description: accepts a device that holds data.
          type: boolean
          x-go-name: Overwrite
        url:
          description: has the form iscsi://[USER%SECRET@]HOST[:PORT]/TARGET/LUN.
          type: string
          x-go-name: URL
      required:
        - name
        - url
      type: object
    AddMachineRequest:
      description: adds or updates a machine and its slots, and replaces the healing settings.
      properties:
        healing:
          allOf:
            - $ref: '#/components/schemas/HealingSettings'
          x-go-name: Healing
        machine:
          allOf:
            - $ref: '#/components/schemas/MachineSettings'
          x-go-name: Machine
      required:
        - machine
        - healing
      type: object
    AddUnitReplicaRequest:
      description: adds a mirror to a unit.
      properties:
        replica:
          allOf:
            - $ref: '#/components/schemas/ReplicaSettings'
          x-go-name: Replica
        unit:
          type: string
          x-go-name: Unit
      required:
        - unit
        - replica
      type: object
    Attachment:
      description: is one open of an image.
      properties:
        host:
          type: string
          x-go-name: Host
        id:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ID
          x-go-type: uint64
        state:
          description: is writer, destination, open, read-only, detached or barred.
          type: string
          x-go-name: State
      required:
        - id
        - host
        - state
      type: object
    CHAPCredentials:
      description: authenticate a stock host's iSCSI initiator to the units.
      properties:
        chap_name:
          type: string
          x-go-name: Name
        chap_secret:
          type: string
          x-go-name: Secret
      type: object
    CheckReport:
      description: is the result of comparing the metadata with itself and with the units.
      properties:
        consistent:
          type: boolean
          x-go-name: IsConsistent
        problems:
          items:
            type: string
          type: array
          x-go-name: Problems
      required:
        - consistent
        - problems
      type: object
    CloneSnapshotRequest:
      description: creates all of `clone_names`, or none.
      properties:
        clone_names:
          items:
            type: string
          type: array
          x-go-name: CloneNames
        name:
          type: string
          x-go-name: Name
        verifier:
          description: is as in CreateImageRequest.
          format: int64
          minimum: 0
          type: integer
          x-go-name: Verifier
          x-go-type: uint64
      required:
        - name
        - clone_names
      type: object
    Conversion:
      description: is the state of a unit's conversion. It is zero without one.
      properties:
        in_place:
          description: means that the unit keeps its data, which has one copy while a replica is rebuilt.
          type: boolean
          x-go-name: IsInPlace
        step:
          description: describes, for people, what it does or waits for.
          type: string
          x-go-name: Step
      required:
        - step
        - in_place
      type: object
    ConvertUnitRequest:
      description: starts or cancels the conversion of a unit. It changes nothing if one is running, or none is needed.
      properties:
        cancel:
          type: boolean
          x-go-name: Cancel
        name:
          type: string
          x-go-name: Name
        skip_drain:
          description: converts a pair in place although the other units have space for its data.
          type: boolean
          x-go-name: SkipsDrain
      required:
        - name
      type: object
    CreateImageRequest:
      description: creates a thin image.
      properties:
        extent_size_bytes:
          description: is the allocation granularity; 0 is the default.
          format: int64
          minimum: 0
          type: integer
          x-go-name: ExtentSizeBytes
          x-go-type: uint64
        name:
          type: string
          x-go-name: Name
        pinned:
          type: boolean
          x-go-name: IsPinned
        sector_size_bytes:
          description: 'is the logical block size that a vhost-user guest sees: 512, which 0 also means, or 4096.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: SectorSizeBytes
          x-go-type: uint32
        shared:
          description: makes an ordinary file, whose disjoint ranges several hosts may write at once.
          type: boolean
          x-go-name: IsShared
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
        striped:
          description: spreads the image over all units.
          type: boolean
          x-go-name: IsStriped
        verifier:
          description: '`verifier`, unless 0, lets a repetition of this request succeed, as long as the image exists. An idempotency key makes it unnecessary.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Verifier
          x-go-type: uint64
      required:
        - name
        - size_bytes
      type: object
    CreateSnapshotsRequest:
      description: takes the snapshots of a group of images at one moment.
      properties:
        content_id:
          description: is that of the snapshot which a single new one equals.
          example: 1f0c9e5d7a3b2468
          type: string
          x-go-name: ContentID
        image_ids:
          description: is set by PlanSnapshots, and selects the images even if they have been renamed. The group then includes the other disks of their running guests, and omits the images that are deleted or have the snapshot.
          items:
            format: int64
            minimum: 0
            type: integer
            x-go-type: uint64
          type: array
          x-go-name: ImageIDs
        names:
          items:
            type: string
          type: array
          x-go-name: Names
        verifier:
          description: is as in CreateImageRequest.
          format: int64
          minimum: 0
          type: integer
          x-go-name: Verifier
          x-go-type: uint64
        writer:
          description: '`writer`, unless 0, is the attachment that must have written a single image last.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Writer
          x-go-type: uint64
      required:
        - names
      type: object
    CreateUnitRequest:
      description: names a new unit. `size` 0 selects that of its smaller slot.
      properties:
        name:
          type: string
          x-go-name: Name
        size:
          example: 40GiB
          type: string
          x-go-name: Size
      required:
        - name
      type: object
    DeleteImageRequest:
      description: deletes an image.
      properties:
        force:
          description: revokes the image's attachments instead of being refused.
          type: boolean
          x-go-name: Force
        name:
          type: string
          x-go-name: Name
      required:
        - name
      type: object
    Disk:
      description: is a file system with replica slots.
      properties:
        available_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: AvailableBytes
          x-go-type: uint64
        failed:
          type: boolean
          x-go-name: IsFailed
        machine:
          type: string
          x-go-name: Machine
        name:
          description: is MACHINE:PATH.
          type: string
          x-go-name: Name
        on_probation:
          description: means that it has lost a replica, and receives none until it has answered for a while.
          type: boolean
          x-go-name: IsOnProbation
        slots:
          items:
            $ref: '#/components/schemas/Slot'
          type: array
          x-go-name: Slots
        up:
          type: boolean
          x-go-name: IsUp
      required:
        - name
        - machine
        - up
        - failed
        - on_probation
        - available_bytes
        - slots
      type: object
    DrainUnitRequest:
      description: starts or cancels moving a unit's extents to the other units.
      properties:
        cancel:
          type: boolean
          x-go-name: Cancel
        flatten:
          description: gives each clone that depends on the unit its own extents.
          type: boolean
          x-go-name: Flatten
        name:
          type: string
          x-go-name: Name
      required:
        - name
      type: object
    Empty:
      description: is the request or response of an operation that has none.
      properties: {}
      type: object
      x-go-type: struct{}
    Error:
      description: is the body of every response other than 200.
      properties:
        code:
          allOf:
            - $ref: '#/components/schemas/ErrorCode'
          x-go-name: Code
        error:
          description: is for people, and may change in any release.
          type: string
          x-go-name: Message
      required:
        - code
        - error
      type: object
    ErrorCode:
      description: is the stable cause of a failure. Treat an unknown code as CodeFailed.
      enum:
        - invalid_argument
        - not_found
        - already_exists
        - in_use
        - has_snapshots
        - no_space
        - failed_precondition
        - upgrade_required
        - key_reused
        - permission_denied
        - unknown_operation
        - not_leader
        - no_leader
        - unavailable
        - outcome_unknown
        - failed
      type: string
      x-enum-descriptions:
        - means that the request is malformed, or has a value that the operation cannot accept.
        - means that an object which the request names does not exist.
        - means that the name is taken.
        - means that a guest, a reader or a unit uses the object.
        - means that snapshots or clones prevent the operation.
        - means that the pool is full, or that a count is at its limit.
        - means that the object's state, or the lack of a flag such as allow_shrink, prevents the operation.
        - means that the operation needs a higher cluster version.
        - means that another request has succeeded with the same idempotency key.
        - means that the certificate lacks the admin role.
        - means that the server has no such path, or that the method is not POST.
        - accompanies the redirect to the leader. Nothing was executed.
        - means that no leader answers. The request can be repeated.
        - means that a unit, a host or background work has delayed the operation, which may have taken effect. Repeat it later.
        - means that the leader failed during the operation, which may have taken effect.
        - is any other failure. A later release may give it a more specific code.
      x-enum-varnames:
        - CodeInvalidArgument
        - CodeNotFound
        - CodeAlreadyExists
        - CodeInUse
        - CodeHasSnapshots
        - CodeNoSpace
        - CodeFailedPrecondition
        - CodeUpgradeRequired
        - CodeKeyReused
        - CodePermissionDenied
        - CodeUnknownOperation
        - CodeNotLeader
        - CodeNoLeader
        - CodeUnavailable
        - CodeOutcomeUnknown
        - CodeFailed
    Event:
      description: records a fence, a takeover or a failover.
      properties:
        cause:
          type: string
          x-go-name: Cause
        duration_seconds:
          format: double
          type: number
          x-go-name: DurationSeconds
        kind:
          type: string
          x-go-name: Kind
        sequence:
          format: int64
          minimum: 0
          type: integer
          x-go-name: Sequence
          x-go-type: uint64
        subject:
          type: string
          x-go-name: Subject
        time:
          format: date-time
          type: string
          x-go-name: Time
      required:
        - sequence
        - time
        - kind
        - subject
        - cause
        - duration_seconds
      type: object
    FileRange:
      properties:
        end:
          format: int64
          minimum: 0
          type: integer
          x-go-name: End
          x-go-type: uint64
        start:
          format: int64
          minimum: 0
          type: integer
          x-go-name: Start
          x-go-type: uint64
      required:
        - start
        - end
      type: object
    Finding:
      description: is one reason why the cluster or a unit waits.
      properties:
        awaited_hosts:
          description: are those for whose flush receipts a unit waits.
          items:
            type: string
          type: array
          x-go-name: AwaitedHosts
        cause:
          type: string
          x-go-name: Cause
        images:
          description: are those that `loss` concerns, if it is known.
          items:
            type: string
          type: array
          x-go-name: Images
        loss:
          type: string
          x-go-name: Loss
        remedy:
          description: is the least destructive action that ends the wait, and `loss` is what that would lose.
          type: string
          x-go-name: Remedy
        steps:
          description: carry out `remedy`. There are none if only an operator can.
          items:
            $ref: '#/components/schemas/RecoveryStep'
          type: array
          x-go-name: Steps
        subject:
          type: string
          x-go-name: Subject
      required:
        - subject
        - cause
        - remedy
        - loss
      type: object
    Healing:
      description: summarizes the automatic replacement of replicas. It is zero in a cluster without slots.
      properties:
        free_slot_count:
          description: counts the slots that can receive a replica now.
          type: integer
          x-go-name: FreeSlotCount
        state:
          allOf:
            - $ref: '#/components/schemas/HealingState'
          x-go-name: State
        timeout_seconds:
          format: double
          type: number
          x-go-name: TimeoutSeconds
        unprotected_machines:
          description: have more replicas than the free slots could replace.
          items:
            type: string
          type: array
          x-go-name: UnprotectedMachines
        waiting_unit_count:
          description: counts the units whose replacement is due, and cannot begin.
          type: integer
          x-go-name: WaitingUnitCount
      required:
        - state
        - timeout_seconds
        - free_slot_count
        - waiting_unit_count
      type: object
    HealingSettings:
      description: holds the settings of the automatic replacement of replicas. The zero value selects the defaults.
      properties:
        evict_without_slot:
          description: lets a very slow replica leave the in-sync set although no slot can replace it.
          type: boolean
          x-go-name: EvictsWithoutSlot
        failure_domain:
          description: is what the replicas of a unit must not share. Empty selects FailureDomainMachine.
          type: string
          x-go-name: FailureDomain
        timeout:
          description: is how long a replica may be out of sync without progress. 0 disables the replacement, and nil selects DefaultHealingTimeout.
          example: 10m
          nullable: true
          type: string
          x-go-name: Timeout
          x-go-type-skip-optional-pointer: false
      type: object
    HealingState:
      description: says whether the leader replaces replicas by itself.
      enum:
        - "on"
        - "off"
        - paused
        - suspended
      type: string
      x-enum-descriptions:
        - replaces a replica after the timeout.
        - has no timeout, and replaces only the replicas of failed disks.
        - is the operator's pause.
        - lasts while a rack, or over a third of the machines, is silent.
      x-enum-varnames:
        - HealingOn
        - HealingOff
        - HealingPaused
        - HealingSuspended
    History:
      description: is a history's id and ancestry. It is immutable. The zero value is a cluster of version 1.
      properties:
        id:
          example: 1f0c9e5d7a3b2468
          type: string
          x-go-name: ID
        is_upgraded:
          description: is set if the log began under NoHistoryID and received `id` from one of its entries.
          type: boolean
          x-go-name: IsUpgraded
        predecessors:
          description: are the histories that a restore replaced with this one, oldest first.
          items:
            example: 1f0c9e5d7a3b2468
            type: string
          type: array
          x-go-name: Predecessors
      required:
        - id
      type: object
    Host:
      description: is a client machine.
      properties:
        addresses:
          description: Of a stock host.
          items:
            type: string
          type: array
          x-go-name: Addresses
        image_count:
          type: integer
          x-go-name: ImageCount
        keys:
          items:
            type: string
          type: array
          x-go-name: Keys
        layout_count:
          type: integer
          x-go-name: LayoutCount
        name:
          type: string
          x-go-name: Name
        pending_fence_count:
          type: integer
          x-go-name: PendingFenceCount
        state:
          allOf:
            - $ref: '#/components/schemas/HostState'
          x-go-name: State
        stock:
          type: boolean
          x-go-name: IsStock
      required:
        - name
        - state
        - stock
        - keys
        - image_count
        - layout_count
        - pending_fence_count
      type: object
    HostState:
      description: describes a host's lease.
      enum:
        - active
        - expired
        - offline
        - removed
      type: string
      x-enum-descriptions:
        - renews its lease.
        - has been silent for a lease. It is fenced once another host waits for it.
        - has no client.
        - has had its credentials revoked.
      x-enum-varnames:
        - HostActive
        - HostExpired
        - HostOffline
        - HostRemoved
    Image:
      description: is a file in the root directory.
      properties:
        allocated_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: AllocatedBytes
          x-go-type: uint64
        attached_hosts:
          description: 'have the image open for writing: the holder, and the destination of a migration.'
          items:
            type: string
          type: array
          x-go-name: AttachedHosts
        clone:
          type: boolean
          x-go-name: IsClone
        holder:
          description: is the host of the writing attachment, if there is one.
          type: string
          x-go-name: Holder
        home_unit:
          type: string
          x-go-name: HomeUnit
        host:
          description: wrote the image last, or is the destination of its last move.
          type: string
          x-go-name: Host
        limits:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
            x-go-type: uint64
          description: are those of LimitImageRequest that are not 0.
          type: object
          x-go-name: Limits
        name:
          type: string
          x-go-name: Name
        parent:
          description: is the IMAGE@SNAP of a clone, until that snapshot is deleted.
          type: string
          x-go-name: Parent
        pinned:
          description: means that only `host` may write.
          type: boolean
          x-go-name: IsPinned
        sector_size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SectorSizeBytes
          x-go-type: uint32
        shared:
          type: boolean
          x-go-name: IsShared
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
      required:
        - name
        - size_bytes
        - allocated_bytes
        - shared
        - home_unit
        - holder
        - attached_hosts
        - host
        - pinned
        - clone
        - parent
        - sector_size_bytes
        - limits
      type: object
    ImageDetails:
      description: says who holds an image and what it is waiting for.
      properties:
        allocated_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: AllocatedBytes
          x-go-type: uint64
        attached_hosts:
          description: 'have the image open for writing: the holder, and the destination of a migration.'
          items:
            type: string
          type: array
          x-go-name: AttachedHosts
        attachments:
          items:
            $ref: '#/components/schemas/Attachment'
          type: array
          x-go-name: Attachments
        clone:
          type: boolean
          x-go-name: IsClone
        holder:
          description: is the host of the writing attachment, if there is one.
          type: string
          x-go-name: Holder
        home_unit:
          type: string
          x-go-name: HomeUnit
        host:
          description: wrote the image last, or is the destination of its last move.
          type: string
          x-go-name: Host
        id:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ID
          x-go-type: uint64
        layouts:
          items:
            $ref: '#/components/schemas/Layout'
          type: array
          x-go-name: Layouts
        limits:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
            x-go-type: uint64
          description: are those of LimitImageRequest that are not 0.
          type: object
          x-go-name: Limits
        name:
          type: string
          x-go-name: Name
        parent:
          description: is the IMAGE@SNAP of a clone, until that snapshot is deleted.
          type: string
          x-go-name: Parent
        pinned:
          description: means that only `host` may write.
          type: boolean
          x-go-name: IsPinned
        sector_size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SectorSizeBytes
          x-go-type: uint32
        shared:
          type: boolean
          x-go-name: IsShared
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
        snapshot_count:
          type: integer
          x-go-name: SnapshotCount
        units:
          items:
            type: string
          type: array
          x-go-name: Units
        waiting_for:
          items:
            type: string
          type: array
          x-go-name: WaitingFor
      required:
        - name
        - size_bytes
        - allocated_bytes
        - shared
        - home_unit
        - holder
        - attached_hosts
        - host
        - pinned
        - clone
        - parent
        - sector_size_bytes
        - limits
        - id
        - units
        - attachments
        - layouts
        - waiting_for
        - snapshot_count
      type: object
    ImageUsage:
      description: is the space that a snapshot or an image has added to the earlier snapshots of that image.
      properties:
        name:
          description: is IMAGE@SNAP or IMAGE.
          type: string
          x-go-name: Name
        overwritten_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: OverwrittenBytes
          x-go-type: uint64
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
        used_bytes:
          description: is the sum of its new extents and of `overwritten_bytes`, the blocks that replace those of a snapshot.
          format: int64
          minimum: 0
          type: integer
          x-go-name: UsedBytes
          x-go-type: uint64
      required:
        - name
        - size_bytes
        - used_bytes
        - overwritten_bytes
      type: object
    ImageVersion:
      description: is the same in two answers of WatchImage only if the image was not written between them.
      properties:
        change:
          format: int64
          minimum: 0
          type: integer
          x-go-name: Change
          x-go-type: uint64
        id:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ID
          x-go-type: uint64
        snapshot:
          type: boolean
          x-go-name: IsSnapshot
      required:
        - id
        - change
      type: object
    LastChange:
      description: describes who has changed an image's data last. The writers of a shared image are not recorded.
      properties:
        end_time:
          format: date-time
          type: string
          x-go-name: EndTime
        generation:
          description: is 0, and `origin` empty, if no change is recorded.
          format: int64
          minimum: 0
          type: integer
          x-go-name: Generation
          x-go-type: uint64
        origin:
          type: string
          x-go-name: Origin
        shared:
          type: boolean
          x-go-name: IsShared
        start_time:
          description: is that of `origin`'s first write. `end_time` is when it closed the image, and zero until then.
          format: date-time
          type: string
          x-go-name: StartTime
      required:
        - generation
        - origin
        - shared
      type: object
    Layout:
      description: lists the byte ranges that a host may access directly.
      properties:
        host:
          type: string
          x-go-name: Host
        read_ranges:
          description: Excludes `write_ranges`.
          items:
            $ref: '#/components/schemas/FileRange'
          type: array
          x-go-name: ReadRanges
        write_ranges:
          items:
            $ref: '#/components/schemas/FileRange'
          type: array
          x-go-name: WriteRanges
      required:
        - host
      type: object
    LimitImageRequest:
      description: changes the given limits of an image, which have the names of libvirt's <iotune>. 0 removes one.
      properties:
        limits:
          additionalProperties:
            format: int64
            minimum: 0
            type: integer
            x-go-type: uint64
          type: object
          x-go-name: Limits
        name:
          type: string
          x-go-name: Name
      required:
        - name
        - limits
      type: object
    ListClonesRequest:
      description: pages the clones of IMAGE@SNAP or IMAGE.
      properties:
        after:
          description: is the last name of the previous page. It need not exist any more.
          type: string
          x-go-name: After
        limit:
          description: '`limit`, unless 0, bounds the number of results. A page with fewer is the last.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Limit
          x-go-type: uint32
        name:
          type: string
          x-go-name: Name
        prefix:
          description: selects the names that start with it.
          type: string
          x-go-name: Prefix
      required:
        - name
      type: object
    ListEventsRequest:
      description: filters and pages the events.
      properties:
        after_sequence:
          description: is the last sequence number of the previous page.
          format: int64
          minimum: 0
          type: integer
          x-go-name: AfterSequence
          x-go-type: uint64
        kind:
          description: '`kind`, unless empty, selects the events of that kind.'
          type: string
          x-go-name: Kind
        limit:
          description: '`limit`, unless 0, bounds the number of results. A page with fewer is the last.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Limit
          x-go-type: uint32
        subject:
          description: '`subject`, unless empty, selects the events with that subject.'
          type: string
          x-go-name: Subject
      type: object
    ListImagesRequest:
      description: filters and pages the images.
      properties:
        after:
          description: is the last name of the previous page. It need not exist any more.
          type: string
          x-go-name: After
        attached_host:
          description: selects the images that this host has open for writing.
          type: string
          x-go-name: AttachedHost
        home_unit:
          description: selects the images whose home is this unit.
          type: string
          x-go-name: HomeUnit
        limit:
          description: '`limit`, unless 0, bounds the number of results. A page with fewer is the last.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Limit
          x-go-type: uint32
        prefix:
          description: selects the names that start with it.
          type: string
          x-go-name: Prefix
      type: object
    ListSnapshotsRequest:
      description: filters and pages the snapshots of an image.
      properties:
        after_id:
          description: is the last id of the previous page.
          format: int64
          minimum: 0
          type: integer
          x-go-name: AfterID
          x-go-type: uint64
        limit:
          description: '`limit`, unless 0, bounds the number of results. A page with fewer is the last.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Limit
          x-go-type: uint32
        name:
          type: string
          x-go-name: Name
        prefix:
          description: selects the snapshot names that start with it.
          type: string
          x-go-name: Prefix
      required:
        - name
      type: object
    LogicalUnit:
      description: describes a unit to the servers. The first replica starts as the primary.
      properties:
        name:
          type: string
          x-go-name: Name
        replicas:
          items:
            $ref: '#/components/schemas/ReplicaSettings'
          type: array
          x-go-name: Replicas
        target_name:
          type: string
          x-go-name: TargetName
      required:
        - name
        - target_name
        - replicas
      type: object
    Machine:
      description: is a machine with replica slots.
      properties:
        free_slot_count:
          type: integer
          x-go-name: FreeSlotCount
        maintenance_end:
          format: date-time
          type: string
          x-go-name: MaintenanceEnd
        name:
          type: string
          x-go-name: Name
        primary_count:
          type: integer
          x-go-name: PrimaryCount
        rack:
          type: string
          x-go-name: Rack
        replica_count:
          type: integer
          x-go-name: ReplicaCount
        slot_count:
          type: integer
          x-go-name: SlotCount
        up:
          description: means that one of its slots answers.
          type: boolean
          x-go-name: IsUp
      required:
        - name
        - rack
        - up
        - slot_count
        - free_slot_count
        - replica_count
        - primary_count
      type: object
    MachineSettings:
      description: describes a storage machine to the servers.
      properties:
        name:
          type: string
          x-go-name: Name
        rack:
          type: string
          x-go-name: Rack
        slots:
          description: lists all of its unit processes, also those that are replicas of a configured unit.
          items:
            $ref: '#/components/schemas/SlotSettings'
          type: array
          x-go-name: Slots
      required:
        - name
        - slots
      type: object
    MaintenanceRequest:
      description: begins or extends the maintenance of a machine, or ends it if `duration` is 0.
      properties:
        duration:
          example: 10m
          type: string
          x-go-name: Duration
        name:
          type: string
          x-go-name: Name
      required:
        - name
        - duration
      type: object
    MoveImageRequest:
      description: takes an image from its holder and assigns it to `host`.
      properties:
        force:
          description: gives the image back to a migration source on `host` although its destination has not ended.
          type: boolean
          x-go-name: Force
        host:
          type: string
          x-go-name: Host
        name:
          type: string
          x-go-name: Name
      required:
        - name
        - host
      type: object
    NameRequest:
      description: selects an image, host, unit, replica or server.
      properties:
        name:
          type: string
          x-go-name: Name
      required:
        - name
      type: object
    Page:
      description: selects a part of a list that is ordered by the bytes of its names. The zero value selects all of it.
      properties:
        after:
          description: is the last name of the previous page. It need not exist any more.
          type: string
          x-go-name: After
        limit:
          description: '`limit`, unless 0, bounds the number of results. A page with fewer is the last.'
          format: int64
          minimum: 0
          type: integer
          x-go-name: Limit
          x-go-type: uint32
        prefix:
          description: selects the names that start with it.
          type: string
          x-go-name: Prefix
      type: object
    Peer:
      description: holds the addresses at which other nodes reach a server.
      properties:
        admin_address:
          type: string
          x-go-name: AdminAddress
        name:
          type: string
          x-go-name: Name
        nfs_address:
          type: string
          x-go-name: NFSAddress
        raft_address:
          type: string
          x-go-name: RaftAddress
      required:
        - name
        - nfs_address
        - raft_address
        - admin_address
      type: object
    PinImageRequest:
      description: pins or unpins an image.
      properties:
        name:
          type: string
          x-go-name: Name
        pinned:
          type: boolean
          x-go-name: IsPinned
      required:
        - name
      type: object
    RebalanceMove:
      description: relocates an image. `bytes` are those that remain, with its snapshots. A load is in requests per second.
      properties:
        bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: Bytes
          x-go-type: uint64
        from:
          type: string
          x-go-name: Source
        image:
          type: string
          x-go-name: Image
        load:
          format: double
          type: number
          x-go-name: Load
        to:
          type: string
          x-go-name: Destination
      required:
        - image
        - from
        - to
        - bytes
        - load
      type: object
    RebalancePlan:
      description: lists the steps of a rebalance.
      properties:
        already_running:
          description: means that an earlier request has started it. `units` and `skipped` are then empty.
          type: boolean
          x-go-name: WasRunning
        moves:
          items:
            $ref: '#/components/schemas/RebalanceMove'
          type: array
          x-go-name: Moves
        skipped:
          items:
            $ref: '#/components/schemas/RebalanceSkip'
          type: array
          x-go-name: Skipped
        switchovers:
          items:
            $ref: '#/components/schemas/RebalanceSwitchover'
          type: array
          x-go-name: Switchovers
        units:
          items:
            $ref: '#/components/schemas/RebalanceUnit'
          type: array
          x-go-name: Units
      required:
        - already_running
        - switchovers
        - moves
        - units
        - skipped
      type: object
    RebalanceProgress:
      description: has no remaining steps once a rebalance has ended.
      properties:
        abandoned_steps:
          format: int64
          minimum: 0
          type: integer
          x-go-name: AbandonedStepCount
          x-go-type: uint32
        abandonment_cause:
          description: is that of the first abandoned step.
          type: string
          x-go-name: AbandonmentCause
        obstacle:
          description: says why the first move that waits does so.
          type: string
          x-go-name: Obstacle
        remaining_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: RemainingBytes
          x-go-type: uint64
        remaining_steps:
          type: integer
          x-go-name: RemainingStepCount
      required:
        - remaining_steps
        - remaining_bytes
        - obstacle
        - abandoned_steps
        - abandonment_cause
      type: object
    RebalanceRequest:
      description: starts a rebalance, or only plans one.
      properties:
        dry_run:
          type: boolean
          x-go-name: IsDryRun
        primaries_only:
          description: moves no image.
          type: boolean
          x-go-name: IsPrimariesOnly
      type: object
    RebalanceSkip:
      description: is something that a plan leaves as it is.
      properties:
        kind:
          description: is "image", "unit" or "primary". The `name` of a primary is that of its unit.
          type: string
          x-go-name: Kind
        name:
          type: string
          x-go-name: Name
        reason:
          type: string
          x-go-name: Reason
      required:
        - kind
        - name
        - reason
      type: object
    RebalanceSwitchover:
      description: makes a replica the primary of its unit.
      properties:
        primary:
          type: string
          x-go-name: Primary
        unit:
          type: string
          x-go-name: Unit
      required:
        - unit
        - primary
      type: object
    RebalanceUnit:
      description: is a unit before and after the moves.
      properties:
        bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: Bytes
          x-go-type: uint64
        capacity_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: CapacityBytes
          x-go-type: uint64
        load:
          format: double
          type: number
          x-go-name: Load
        name:
          type: string
          x-go-name: Name
        planned_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: PlannedBytes
          x-go-type: uint64
        planned_load:
          format: double
          type: number
          x-go-name: PlannedLoad
      required:
        - name
        - capacity_bytes
        - bytes
        - planned_bytes
        - load
        - planned_load
      type: object
    RecheckUnitRequest:
      description: makes the leader examine the disk of a unit again.
      properties:
        name:
          type: string
          x-go-name: Name
        trust_disk:
          description: asserts that a third-party unit is current, although the blocks that would show it are unreadable.
          type: boolean
          x-go-name: TrustsDisk
      required:
        - name
      type: object
    RecoveryAction:
      description: is a command that 'fencefs recover --apply' can run.
      enum:
        - server trust-disk
        - unit remove-replica --force
        - unit recheck --trust-disk
      type: string
      x-enum-descriptions:
        - is TrustDisk of a server.
        - is RemoveUnitReplica with Force.
        - is RecheckUnit with TrustsDisk.
      x-enum-varnames:
        - ActionTrustDisk
        - ActionRemoveReplica
        - ActionTrustUnitDisk
    RecoveryStep:
      description: is an action on the node `name`.
      properties:
        action:
          allOf:
            - $ref: '#/components/schemas/RecoveryAction'
          x-go-name: Action
        name:
          type: string
          x-go-name: Name
      required:
        - action
        - name
      type: object
    RelocateImageRequest:
      description: makes `unit` the home of an image and of all its extents.
      properties:
        flatten:
          description: also copies the extents that a clone inherits. `unit` may then be empty.
          type: boolean
          x-go-name: Flatten
        name:
          type: string
          x-go-name: Name
        unit:
          type: string
          x-go-name: Unit
      required:
        - name
      type: object
    RelocationProgress:
      description: is the state of an image after one batch of its relocation.
      properties:
        remaining_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: RemainingBytes
          x-go-type: uint64
      required:
        - remaining_bytes
      type: object
    RemoveHostRequest:
      description: fences a host and revokes its credentials.
      properties:
        allow_unknown:
          description: revokes the credentials of a host that has never connected.
          type: boolean
          x-go-name: AllowUnknown
        name:
          type: string
          x-go-name: Name
      required:
        - name
      type: object
    RemoveReplicaRequest:
      description: removes one replica of a mirrored unit.
      properties:
        force:
          description: removes it although nothing shows that the remaining replica is current.
          type: boolean
          x-go-name: Force
        name:
          type: string
          x-go-name: Name
      required:
        - name
      type: object
    RenameImageRequest:
      description: renames an image.
      properties:
        completes_import:
          description: is set by 'image import-diff' once it has saved all of a stream that ends without a snapshot.
          type: boolean
          x-go-name: CompletesImport
        force:
          description: revokes the attachments of both images instead of being refused.
          type: boolean
          x-go-name: Force
        name:
          type: string
          x-go-name: Name
        new_name:
          type: string
          x-go-name: NewName
        overwrite:
          description: replaces an image called `new_name`, unless it is attached.
          type: boolean
          x-go-name: Overwrite
      required:
        - name
        - new_name
      type: object
    RenameSnapshotRequest:
      description: renames a snapshot. `new_name` has no IMAGE@.
      properties:
        name:
          type: string
          x-go-name: Name
        new_name:
          type: string
          x-go-name: NewName
      required:
        - name
        - new_name
      type: object
    ReplicaSettings:
      description: holds the addresses at which other nodes reach one process of a unit.
      properties:
        control_address:
          type: string
          x-go-name: ControlAddress
        iscsi_address:
          type: string
          x-go-name: ISCSIAddress
        mirror_address:
          type: string
          x-go-name: MirrorAddress
        name:
          type: string
          x-go-name: Name
      required:
        - name
        - iscsi_address
        - control_address
        - mirror_address
      type: object
    ResizeImageRequest:
      description: changes an image's size.
      properties:
        allow_shrink:
          type: boolean
          x-go-name: AllowShrink
        force:
          description: lets a permitted shrink revoke the image's attachments.
          type: boolean
          x-go-name: Force
        name:
          type: string
          x-go-name: Name
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
      required:
        - name
        - size_bytes
      type: object
    Server:
      description: is a metadata server as the leader sees it.
      properties:
        admin_address:
          type: string
          x-go-name: AdminAddress
        caught_up:
          type: boolean
          x-go-name: IsCaughtUp
        match_index:
          format: int64
          minimum: 0
          type: integer
          x-go-name: MatchIndex
          x-go-type: uint64
        name:
          type: string
          x-go-name: Name
        nfs_address:
          type: string
          x-go-name: NFSAddress
        raft_address:
          type: string
          x-go-name: RaftAddress
        role:
          description: is leader, follower or learner.
          type: string
          x-go-name: Role
      required:
        - name
        - nfs_address
        - raft_address
        - admin_address
        - role
        - caught_up
        - match_index
      type: object
    ServerReport:
      description: is one server's own view of its disk and of the cluster.
      properties:
        applied_index:
          description: is 0 for an empty disk.
          format: int64
          minimum: 0
          type: integer
          x-go-name: AppliedIndex
          x-go-type: uint64
        conflict:
          description: means that its log lacks commands that a unit has witnessed.
          type: boolean
          x-go-name: HasConflict
        history:
          allOf:
            - $ref: '#/components/schemas/History'
          x-go-name: History
        name:
          type: string
          x-go-name: Name
        needs_restore:
          description: means that no other server's log has them all either.
          type: boolean
          x-go-name: NeedsRestore
        old:
          type: boolean
          x-go-name: IsOld
        reason:
          description: says why the server waits, if it knows.
          type: string
          x-go-name: Reason
        recovering:
          description: means that the server does not vote. `old` means that it has lost entries that it had acknowledged.
          type: boolean
          x-go-name: IsRecovering
        restore_file:
          description: means that the disk is empty but for the result of 'fencefs server restore'.
          type: boolean
          x-go-name: HasRestoreFile
        role:
          description: is recovering, learner, follower or leader.
          type: string
          x-go-name: Role
        voter_names:
          items:
            type: string
          type: array
          x-go-name: VoterNames
      required:
        - name
        - role
        - history
        - applied_index
        - restore_file
        - recovering
        - old
        - conflict
        - voter_names
      type: object
    Slot:
      description: is a unit process that the leader may assign to any unit.
      properties:
        name:
          type: string
          x-go-name: Name
        problem:
          type: string
          x-go-name: Problem
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
        state:
          description: is free, assigned or retired.
          type: string
          x-go-name: State
        unit:
          type: string
          x-go-name: Unit
      required:
        - name
        - state
        - size_bytes
      type: object
    SlotSettings:
      description: is a unit process that the leader may assign to any unit.
      properties:
        control_address:
          type: string
          x-go-name: ControlAddress
        disk:
          description: is the mount point of its file system. Slots of one machine with the same value share a disk.
          type: string
          x-go-name: Disk
        iscsi_address:
          type: string
          x-go-name: ISCSIAddress
        mirror_address:
          type: string
          x-go-name: MirrorAddress
        name:
          type: string
          x-go-name: Name
        size:
          description: is that of the largest unit that it may hold.
          example: 40GiB
          type: string
          x-go-name: Size
      required:
        - name
        - iscsi_address
        - control_address
        - mirror_address
        - disk
        - size
      type: object
    Snapshot:
      description: is one snapshot of an image.
      properties:
        clone_count:
          type: integer
          x-go-name: CloneCount
        content_id:
          description: is equal in a snapshot and in its imported copies.
          example: 1f0c9e5d7a3b2468
          type: string
          x-go-name: ContentID
        create_time:
          format: date-time
          type: string
          x-go-name: CreateTime
        id:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ID
          x-go-type: uint64
        name:
          description: has no IMAGE@.
          type: string
          x-go-name: Name
        size_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: SizeBytes
          x-go-type: uint64
      required:
        - name
        - id
        - size_bytes
        - create_time
        - clone_count
        - content_id
      type: object
    SnapshotRequest:
      description: deletes a snapshot, or rolls its image back.
      properties:
        force:
          description: ends the users of the snapshot or of the image instead of being refused.
          type: boolean
          x-go-name: Force
        name:
          type: string
          x-go-name: Name
      required:
        - name
      type: object
    SpreadProgress:
      description: is the state of a snapshot's copies after one step.
      properties:
        done:
          type: boolean
          x-go-name: IsDone
        remaining_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: RemainingBytes
          x-go-type: uint64
        unit:
          description: receives the current copy, which lacks `remaining_bytes`.
          type: string
          x-go-name: Unit
      required:
        - done
        - remaining_bytes
      type: object
    Status:
      description: summarizes the cluster.
      properties:
        allocated_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: AllocatedBytes
          x-go-type: uint64
        bootstrapped:
          description: means that every unit of the initial configuration has joined.
          type: boolean
          x-go-name: IsBootstrapped
        capacity_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: CapacityBytes
          x-go-type: uint64
        cluster_version:
          description: rises by itself once every server and unit replica runs a release that supports the next.
          format: int64
          minimum: 0
          type: integer
          x-go-name: ClusterVersion
          x-go-type: uint32
        healing:
          allOf:
            - $ref: '#/components/schemas/Healing'
          x-go-name: Healing
        healthy:
          description: means that every server and unit replica is up and caught up, and no server has a full disk.
          type: boolean
          x-go-name: IsHealthy
        history:
          description: is drawn at random at the founding and at each restore. It is 0 at cluster version 1.
          example: 1f0c9e5d7a3b2468
          type: string
          x-go-name: History
        host_count:
          type: integer
          x-go-name: HostCount
        image_count:
          type: integer
          x-go-name: ImageCount
        leader:
          type: string
          x-go-name: Leader
        pending_fence_count:
          type: integer
          x-go-name: PendingFenceCount
        provisioned_bytes:
          description: is the sum of the images' sizes.
          format: int64
          minimum: 0
          type: integer
          x-go-name: ProvisionedBytes
          x-go-type: uint64
        servers:
          items:
            $ref: '#/components/schemas/Server'
          type: array
          x-go-name: Servers
        term:
          format: int64
          minimum: 0
          type: integer
          x-go-name: Term
          x-go-type: uint64
        units:
          items:
            $ref: '#/components/schemas/Unit'
          type: array
          x-go-name: Units
        unzeroed_bytes:
          description: is free space that must be zeroed before it is allocated.
          format: int64
          minimum: 0
          type: integer
          x-go-name: UnzeroedBytes
          x-go-type: uint64
        warnings:
          description: has a line for each cause of `healthy` being false, and for anything else that needs an operator.
          items:
            type: string
          type: array
          x-go-name: Warnings
      required:
        - leader
        - term
        - cluster_version
        - history
        - healthy
        - bootstrapped
        - warnings
        - capacity_bytes
        - allocated_bytes
        - unzeroed_bytes
        - provisioned_bytes
        - image_count
        - host_count
        - pending_fence_count
        - servers
        - units
      type: object
    StockHost:
      description: is an NFS client without a certificate, identified by its source address.
      properties:
        initiator_name:
          description: is its iSCSI name. Without one, its I/O goes through the server.
          type: string
          x-go-name: InitiatorName
        name:
          type: string
          x-go-name: Name
        networks:
          items:
            example: 192.0.2.0/24
            type: string
          type: array
          x-go-name: Networks
      required:
        - name
        - networks
      type: object
    Task:
      description: is a long operation that has not ended.
      properties:
        detail:
          description: describes, for people, its step or what it waits for.
          type: string
          x-go-name: Detail
        kind:
          allOf:
            - $ref: '#/components/schemas/TaskKind'
          x-go-name: Kind
        remaining_bytes:
          description: has yet to be moved or compared. It is absent if that is unknown.
          format: int64
          minimum: 0
          nullable: true
          type: integer
          x-go-name: RemainingBytes
          x-go-type: uint64
          x-go-type-skip-optional-pointer: false
        subject:
          type: string
          x-go-name: Subject
      required:
        - kind
        - subject
      type: object
    TaskKind:
      description: says what a task does, and what its subject is.
      enum:
        - drain
        - conversion
        - resync
        - rebalance
        - rollback
        - cleanup
      type: string
      x-enum-descriptions:
        - empties a unit.
        - changes the engine of a unit.
        - brings a replica into sync.
        - has no subject.
        - blocks an image until it has the content of its snapshot.
        - frees the space of an image's deleted snapshots. Its subject is empty if the image is deleted too.
      x-enum-varnames:
        - TaskDrain
        - TaskConversion
        - TaskResync
        - TaskRebalance
        - TaskRollback
        - TaskCleanup
    Unit:
      description: is a logical unit.
      properties:
        allocated_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: AllocatedBytes
          x-go-type: uint64
        capacity_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: CapacityBytes
          x-go-type: uint64
        conversion:
          allOf:
            - $ref: '#/components/schemas/Conversion'
          x-go-name: Conversion
        draining:
          type: boolean
          x-go-name: IsDraining
        external:
          type: boolean
          x-go-name: IsExternal
        has_layers:
          type: boolean
          x-go-name: HasLayers
        home_file_count:
          format: int64
          minimum: 0
          type: integer
          x-go-name: HomeFileCount
          x-go-type: uint64
        id:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ID
          x-go-type: uint32
        missing_replica:
          description: means that a replica has been removed, and that no operator has accepted the single copy.
          type: boolean
          x-go-name: IsMissingReplica
        name:
          type: string
          x-go-name: Name
        reason:
          description: Why the unit is not in service.
          type: string
          x-go-name: Reason
        replicas:
          items:
            $ref: '#/components/schemas/UnitReplica'
          type: array
          x-go-name: Replicas
        state:
          allOf:
            - $ref: '#/components/schemas/UnitState'
          x-go-name: State
        target_name:
          type: string
          x-go-name: TargetName
        unzeroed_bytes:
          description: is free space that must be zeroed before it is allocated.
          format: int64
          minimum: 0
          type: integer
          x-go-name: UnzeroedBytes
          x-go-type: uint64
      required:
        - name
        - id
        - target_name
        - state
        - capacity_bytes
        - allocated_bytes
        - unzeroed_bytes
        - home_file_count
        - draining
        - external
        - replicas
      type: object
    UnitReplica:
      description: is one process of a unit.
      properties:
        control_address:
          type: string
          x-go-name: ControlAddress
        disk_flush_s:
          description: is the recent mean time of a flush on its disk, or 0 without one.
          format: double
          type: number
          x-go-name: DiskFlushSeconds
        disk_hung:
          description: means that an access to its disk is overdue by several seconds.
          type: boolean
          x-go-name: IsDiskHung
        disk_slow:
          description: means that its flushes have taken over 20 ms and five times its peer's, or over 100 ms, for some seconds.
          type: boolean
          x-go-name: IsDiskSlow
        engine:
          description: is that of its store. It is empty while the replica is down or runs release 0.3.0, and for a third-party target.
          type: string
          x-go-name: Engine
        in_sync:
          type: boolean
          x-go-name: IsInSync
        iscsi_address:
          type: string
          x-go-name: ISCSIAddress
        mirror_address:
          type: string
          x-go-name: MirrorAddress
        mirror_link_s:
          description: is how much longer than the secondary's `disk_flush_s` a primary waits for that flush.
          format: double
          type: number
          x-go-name: MirrorLinkSeconds
        name:
          type: string
          x-go-name: Name
        old_disk:
          description: means that the replica has shown an old or empty disk since it was last in sync.
          type: boolean
          x-go-name: HasOldDisk
        on_probation:
          description: means that the leader keeps it out of sync because its disk is very slow.
          type: boolean
          x-go-name: IsOnProbation
        primary:
          type: boolean
          x-go-name: IsPrimary
        resync_remaining_bytes:
          description: is what a resynchronization has yet to compare or copy.
          format: int64
          minimum: 0
          type: integer
          x-go-name: ResyncRemainingBytes
          x-go-type: uint64
        up:
          type: boolean
          x-go-name: IsUp
      required:
        - name
        - iscsi_address
        - control_address
        - mirror_address
        - primary
        - up
        - in_sync
        - engine
        - old_disk
        - disk_flush_s
        - resync_remaining_bytes
      type: object
    UnitState:
      description: says whether a unit serves I/O.
      enum:
        - in service
        - unavailable
        - out of service
        - quarantined
      type: string
      x-enum-descriptions:
        - serves I/O.
        - has just stopped answering, or awaits a new leader's takeover.
        - is new, down, or has been silent for a lease. Its files wait for it.
        - came back with an old or empty disk. Its files wait for the right one.
      x-enum-varnames:
        - UnitInService
        - UnitUnavailable
        - UnitOutOfService
        - UnitQuarantined
    Usage:
      description: is what an image has used.
      properties:
        allocated_bytes:
          description: is the size of the extents of the image and its snapshots.
          format: int64
          minimum: 0
          type: integer
          x-go-name: AllocatedBytes
          x-go-type: uint64
        discard_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: DiscardBytes
          x-go-type: uint64
        discard_requests:
          format: int64
          minimum: 0
          type: integer
          x-go-name: DiscardCount
          x-go-type: uint64
        flush_requests:
          format: int64
          minimum: 0
          type: integer
          x-go-name: FlushCount
          x-go-type: uint64
        id:
          description: differs for a later image of the same name, whose counters start at 0.
          format: int64
          minimum: 0
          type: integer
          x-go-name: ID
          x-go-type: uint64
        name:
          type: string
          x-go-name: Name
        provisioned_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ProvisionedBytes
          x-go-type: uint64
        read_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ReadBytes
          x-go-type: uint64
        read_requests:
          format: int64
          minimum: 0
          type: integer
          x-go-name: ReadCount
          x-go-type: uint64
        snapshot_bytes:
          description: is the further space of overwrites since a snapshot or cloning. It is nil if a unit has not answered.
          format: int64
          minimum: 0
          nullable: true
          type: integer
          x-go-name: SnapshotBytes
          x-go-type: uint64
          x-go-type-skip-optional-pointer: false
        write_bytes:
          format: int64
          minimum: 0
          type: integer
          x-go-name: WriteBytes
          x-go-type: uint64
        write_requests:
          format: int64
          minimum: 0
          type: integer
          x-go-name: WriteCount
          x-go-type: uint64
      required:
        - name
        - id
        - provisioned_bytes
        - allocated_bytes
        - snapshot_bytes
        - read_requests
        - read_bytes
        - write_requests
        - write_bytes
        - discard_requests
        - discard_bytes
        - flush_requests
      type: object
