package "github.com/fencefs/fencefs/internal/nfs/companion";

const MAX_NAME_LENGTH = 255;
const MAX_OWNER_LENGTH = 1024;
const MAX_SERVER_COUNT = 64;
const MAX_PORTAL_COUNT = 8;
const MAX_UNIT_COUNT = 1024;
const MAX_PREDECESSOR_COUNT = 256;

enum status {
    OK = 0,
    /* Connect to the leader and send the same call again. */
    ERR_NOT_LEADER = 1,
    /* The server stopped waiting, or a recall must be answered first. Send the call again. */
    ERR_DELAY = 2,
    /* The client id is unknown. Start again from EXCHANGE_ID. */
    ERR_STALE_CLIENT = 3,
    /* The key is fenced, being fenced, or not this client's. */
    ERR_KEY_REVOKED = 4,
    /* No such file, attachment or unit. */
    ERR_NOT_FOUND = 5,
    /* Another attachment has taken the image. */
    ERR_BARRED = 6,
    /* The image is pinned to another host. */
    ERR_PINNED = 7,
    /* Another writer has touched the range since it was revoked. Permanent. */
    ERR_RANGE_LOST = 8,
    /* The client id belongs to another host, or the host has been removed. */
    ERR_ACCESS = 9,
    /* The file is an ordinary file, which needs no attachment. */
    ERR_NOT_IMAGE = 10,
    /* An argument is out of range, or the client has reached a state limit. */
    ERR_INVALID = 11,
    /* A unit that the call depends on has lost data. */
    ERR_QUARANTINED = 12,
    /* The name is taken. */
    ERR_EXISTS = 13,
    /* No unit has free space. */
    ERR_NO_SPACE = 14,
    /* The cluster's version lacks the procedure. At version 1, use ATTACH_IMAGE and TAKE_IMAGE. */
    ERR_UNSUPPORTED = 20,
    /* Only release 0.4.0 sends it. The heartbeat has succeeded, and a third-party unit waits for procedure 59. */
    ERR_WRITES_AWAITED = 15,
    /* Another attachment of the image is live. */
    ERR_IN_USE = 21,
    /* The guest's previous attachment may have left writes or requests behind. */
    ERR_NO_HANDOFF = 22
};

typedef string address<MAX_NAME_LENGTH>;

struct status_result {
    status status;
};

struct leader_result {
    bool is_leader;
    /* Empty while the server knows no leader. */
    address leader_address;
    /* Every server, so that a client can follow a change of the membership. */
    address server_addresses<MAX_SERVER_COUNT>;
};

struct client_arguments {
    unsigned hyper client;
};

struct key_arguments {
    unsigned hyper client;
    unsigned hyper key;
};

struct key_result {
    status status;
    unsigned hyper key;
};

struct flush_witness {
    unsigned int unit;
    /* The highest flush counter that the client has received from the unit, and its signature. */
    unsigned hyper flush_counter;
    unsigned hyper flush_signature;
};

struct heartbeat_arguments {
    unsigned hyper client;
    /* 0 while the client has no key. */
    unsigned hyper key;
    flush_witness witnesses<MAX_UNIT_COUNT>;
};

struct receipts_arguments {
    unsigned hyper client;
    /* 0, or a dead key of the client or of its predecessor on the host. The witnesses cover all that was saved under it. */
    unsigned hyper ended_key;
    flush_witness witnesses<MAX_UNIT_COUNT>;
};

struct stamp_slot_arguments {
    unsigned hyper client;
    unsigned hyper key;
    /* The third-party unit, and the client's latest stamp on it, if any. */
    flush_witness witness;
};

struct stamp_slot_result {
    status status;
    /* The block that the key writes after each flush. */
    unsigned hyper offset;
    /* Its counter has been at least this. */
    unsigned hyper flush_counter;
    /* That of the witness of each stamp in the block. */
    unsigned hyper flush_signature;
};

struct units_arguments {
    unsigned hyper client;
    unsigned hyper key;
    /* The unit to wait for, or 0 for all units that accept the key by now. */
    unsigned int unit;
};

struct unit_login {
    unsigned int unit;
    string initiator_name<MAX_NAME_LENGTH>;
    string target_name<MAX_NAME_LENGTH>;
    address portals<MAX_PORTAL_COUNT>;
    unsigned int lun;
    /* Both empty if the target needs no authentication. A name alone calls for ANSWER_CHALLENGE. */
    string chap_name<MAX_NAME_LENGTH>;
    opaque chap_secret<MAX_NAME_LENGTH>;
    /* The highest flush counter that the leader knows of, and its signature. */
    unsigned hyper flush_counter;
    unsigned hyper flush_signature;
};

struct units_result {
    status status;
    unit_login units<MAX_UNIT_COUNT>;
};

struct unit_ids_result {
    status status;
    unsigned int units<MAX_UNIT_COUNT>;
};

struct attach_arguments {
    unsigned hyper client;
    unsigned hyper file;
    /* The open owner of the client's OPEN of the file. */
    opaque owner<MAX_OWNER_LENGTH>;
};

struct regrant_arguments {
    unsigned hyper client;
    unsigned hyper key;
    unsigned hyper file;
    unsigned hyper offset;
    unsigned hyper length;
};

struct create_arguments {
    unsigned hyper client;
    /* An entry of the root directory, in UTF-8. */
    opaque name<MAX_NAME_LENGTH>;
    unsigned hyper size;
    /* Creates an ordinary sparse file instead of an image. */
    bool is_shared;
    /* Random. It tells a repeated call from another call with the same name. */
    opaque verifier[8];
};

/* The fields of client.OpenOptions. */
struct intent {
    bool must_resume;
    bool is_guest;
    opaque guest_id<MAX_NAME_LENGTH>;
    bool is_incoming;
    bool may_be_incoming;
    bool require_writable;
    bool is_exclusive;
    bool require_handoff;
};

struct open_arguments {
    unsigned hyper client;
    unsigned hyper file;
    /* The open owner of the client's OPEN of the file. */
    opaque owner<MAX_OWNER_LENGTH>;
    intent intent;
};

struct restore_arguments {
    open_arguments open;
    /* Nanoseconds since the guest's memory was saved. */
    hyper save_age;
};

/* The times of saves and runs are nanoseconds since 1970, on the clock of the guest's host. */
struct open_run_arguments {
    restore_arguments restore;
    /* 0 without saved memory, and negative if its file is unknown. */
    hyper file_time;
    /* 0 if the saved memory has no clock. */
    hyper clock_time;
};

struct guest_run {
    hyper start_time;
    hyper last_write_time;
    /* 0 if the run is unknown. */
    hyper end_time;
};

struct record_run_arguments {
    unsigned hyper client;
    unsigned hyper file;
    opaque owner<MAX_OWNER_LENGTH>;
    guest_run run;
};

struct naming_arguments {
    unsigned hyper client;
    unsigned hyper file;
    /* That of restore_arguments. */
    hyper save_age;
};

struct attachment_reference {
    unsigned hyper client;
    unsigned hyper key;
    unsigned hyper file;
    unsigned hyper attachment;
};

enum take_purpose {
    TAKE_FOR_WRITE = 0,
    /* The writes were accepted under an earlier key, so the attachment must still be the holder. */
    TAKE_FOR_REPLAY = 1,
    /* A replay for a user that has ended, even if it has been released. It gets ERR_IN_USE while another candidate is open. */
    TAKE_FOR_ENDED_REPLAY = 2
};

struct take_attachment_arguments {
    attachment_reference reference;
    take_purpose purpose;
};

struct check_arguments {
    attachment_reference reference;
    /* The holder has just accepted a write, which revokes the destinations whose client has expired. */
    bool has_written;
};

enum role {
    ROLE_REVOKED = 0,
    ROLE_YIELDED = 1,
    ROLE_READ_ONLY = 2,
    ROLE_CANDIDATE = 3,
    ROLE_DESTINATION = 4,
    ROLE_HOLDER = 5
};

struct role_result {
    status status;
    unsigned hyper attachment;
    role role;
    /* A destination is attached, so the holder saves each write before it completes. */
    bool is_write_through;
    /* The image is pinned to another host than the caller's. */
    bool is_pinned_elsewhere;
    /* The host that the image belongs to, for messages. */
    opaque host<MAX_NAME_LENGTH>;
};

/* GET_USAGE, which the leader calls: procedure 1 of version 1 of program 543581543. */
struct usage_arguments {
    unsigned hyper file;
    opaque owner<MAX_OWNER_LENGTH>;
};

enum usage {
    USAGE_LIVE = 0,
    /* The user has ended, and the client is still saving its writes. */
    USAGE_ENDING = 1,
    /* The user has ended, and the client has closed the image. */
    USAGE_ENDED = 2
};

struct usage_result {
    usage usage;
};

enum handoff_stage {
    /* A destination has joined. The member must be able to vanish at any time from now on. */
    HANDOFF_JOIN = 0,
    /* The destination is about to run the guest, which the member must not be running. */
    HANDOFF_START = 1
};

struct handoff_arguments {
    attachment_reference reference;
    handoff_stage stage;
};

/* QUERY_HANDOFF, which the leader calls: procedure 2 of the program of GET_USAGE. */
struct handoff_query {
    unsigned hyper file;
    opaque owner<MAX_OWNER_LENGTH>;
    handoff_stage stage;
};

enum handoff_answer {
    HANDOFF_REFUSED = 0,
    /* Ask again. */
    HANDOFF_PENDING = 1,
    HANDOFF_READY = 2
};

struct handoff_result {
    handoff_answer answer;
};

/* REPORT_RESIZE is procedure 3 of that program. It takes the usage_arguments of an open, and returns a status_result. */

/* QUERY_FINGERPRINT is procedure 4 of that program. It takes the usage_arguments of the holder. */
struct fingerprint_answer {
    handoff_answer answer;
    unsigned hyper fingerprint;
};

struct fingerprint_arguments {
    attachment_reference reference;
    unsigned hyper fingerprint;
};

struct fingerprint_result {
    status status;
    /* 0 if the source has given none. */
    unsigned hyper fingerprint;
};

struct disk_arguments {
    unsigned hyper client;
    unsigned hyper file;
};

const MAX_LIMIT_COUNT = 64;

/* A base.LimitSetting. */
struct limit_setting {
    string name<MAX_NAME_LENGTH>;
    unsigned hyper value;
};

/* The part of disk_result that release 0.4.0 has. */
struct serial_rule_result {
    status status;
    bool has_hashed_serial;
};

/* The fields of client.DiskProperties. */
struct disk_result {
    status status;
    bool has_hashed_serial;
    unsigned int sector_size;
    limit_setting limits<MAX_LIMIT_COUNT>;
};

const MAX_REPORTED_FILE_COUNT = 256;

/* A base.IOCounters. */
struct request_counters {
    unsigned hyper read_count;
    unsigned hyper read_bytes;
    unsigned hyper write_count;
    unsigned hyper write_bytes;
    unsigned hyper discard_count;
    unsigned hyper discard_bytes;
    unsigned hyper flush_count;
};

struct file_counters {
    unsigned hyper file;
    request_counters counters;
};

/* A base.IOReport. */
struct report_arguments {
    unsigned hyper client;
    unsigned hyper reporter;
    unsigned hyper sequence;
    file_counters files<MAX_REPORTED_FILE_COUNT>;
};

const MAX_SNAPSHOT_COUNT = 256;

typedef string snapshot_name<MAX_NAME_LENGTH>;

/* The snapshots of an image, oldest first. For a snapshot, the others of its image. */
struct snapshots_result {
    status status;
    bool is_snapshot;
    snapshot_name names<MAX_SNAPSHOT_COUNT>;
};

const MAX_CHALLENGE_LENGTH = 1024;

struct challenge_arguments {
    unsigned hyper client;
    unsigned hyper key;
    unsigned int unit;
    /* CHAP_I and CHAP_C of RFC 7143 section 12.1.3. */
    unsigned int identifier;
    opaque challenge<MAX_CHALLENGE_LENGTH>;
};

struct challenge_result {
    status status;
    opaque response<MAX_CHALLENGE_LENGTH>;
};

struct history_arguments {
    /* False before the client has joined any cluster. */
    bool has_history;
    unsigned hyper history;
};

struct history_result {
    /* 0 at cluster version 1. */
    unsigned hyper history;
    /* The histories that restores have replaced with this one. */
    unsigned hyper predecessors<MAX_PREDECESSOR_COUNT>;
    /* The history began as 0. */
    bool is_upgraded;
};

struct retention_arguments {
    unsigned hyper client;
    unsigned hyper retention_id;
};

struct rejoin_arguments {
    /* The client owner of EXCHANGE_ID. */
    opaque owner<MAX_OWNER_LENGTH>;
    unsigned hyper retention_id;
};

/* The arguments of the SEQUENCE of a request whose session has ended. */
struct outcome_arguments {
    opaque session[16];
    unsigned int slot;
    unsigned int sequence;
};

struct outcome_result {
    status status;
    bool is_applied;
};

struct remainder_arguments {
    outcome_arguments request;
    unsigned hyper file;
};

struct byte_range {
    unsigned hyper offset;
    unsigned hyper length;
};

struct remainder_result {
    status status;
    byte_range ranges<>;
};

struct version_arguments {
    /* The highest cluster version of the client's release. */
    unsigned int supported_version;
};

struct version_result {
    status status;
    unsigned int cluster_version;
};

struct generation_result {
    status status;
    unsigned hyper generation;
};

struct range_result {
    status status;
    unsigned hyper offset;
    unsigned hyper length;
};

const MAX_GUEST_DISK_COUNT = 256;

/* base.GuestDisk. */
struct guest_disk {
    opaque name<MAX_NAME_LENGTH>;
    bool is_writable;
    unsigned hyper file;
    unsigned hyper reset_stamp;
};

struct guest_disks_arguments {
    unsigned hyper client;
    opaque guest_id<MAX_NAME_LENGTH>;
    guest_disk disks<MAX_GUEST_DISK_COUNT>;
};

struct evidence_arguments {
    unsigned hyper client;
    unsigned hyper file;
    opaque owner<MAX_OWNER_LENGTH>;
    opaque guest_id<MAX_NAME_LENGTH>;
    /* Call GET_USAGE on the members first, as OPEN_ATTACHMENT does. */
    bool asks_members;
};

/* base.ImageEvidence. */
struct evidence_result {
    status status;
    unsigned hyper reset_stamp;
    unsigned hyper generation;
    unsigned hyper writer;
    bool is_shared;
    bool is_open;
    bool has_had_guest;
    unsigned hyper attachment;
    unsigned hyper source;
    bool has_live_member;
    unsigned hyper fingerprint;
    bool is_restore_allowed;
    guest_disk guest_disks<MAX_GUEST_DISK_COUNT>;
};

const MAX_SOURCE_COUNT = 1024;

/* base.SourceID. */
struct source_id {
    opaque host<MAX_NAME_LENGTH>;
    opaque instance<MAX_OWNER_LENGTH>;
    opaque owner<MAX_OWNER_LENGTH>;
};

/* base.Activity. QUERY_ACTIVITY, procedure 5 of the leader's calls, takes usage_arguments and returns it. */
struct activity {
    bool has_ended;
    opaque guest_id<MAX_NAME_LENGTH>;
    unsigned hyper incarnation;
    unsigned hyper flush_count;
    unsigned hyper modification_count;
    unsigned hyper start_read_count;
    bool is_unflushed;
};

struct source {
    source_id id;
    activity activity;
};

struct sources_arguments {
    unsigned hyper client;
    unsigned hyper file;
    opaque owner<MAX_OWNER_LENGTH>;
    opaque guest_id<MAX_NAME_LENGTH>;
    /* The sources to ask. If it is empty, the leader finds those of owner. */
    source_id ids<MAX_SOURCE_COUNT>;
    /* Owner is about to load the tables of a qcow2 image. */
    bool loads_tables;
};

struct sources_result {
    status status;
    source sources<MAX_SOURCE_COUNT>;
    /* Another attachment has written since the last call with loads_tables. */
    bool has_outdated_tables;
};

program COMPANION_PROGRAM {
    version COMPANION_V1 {
        void PING(void) = 0;
        leader_result GET_LEADER(void) = 1;
        status_result HEARTBEAT(heartbeat_arguments) = 2;
        key_result ISSUE_KEY(client_arguments) = 3;
        status_result CONFIRM_KEY(key_arguments) = 4;
        status_result RETIRE_KEY(key_arguments) = 5;
        units_result GET_UNITS(units_arguments) = 6;
        unit_ids_result LIST_FILE_UNITS(disk_arguments) = 12;
        status_result DETACH_IMAGE(attach_arguments) = 9;
        status_result REGRANT(regrant_arguments) = 10;
        status_result CREATE_IMAGE(create_arguments) = 11;
        role_result OPEN_ATTACHMENT(open_arguments) = 20;
        role_result TAKE_ATTACHMENT(take_attachment_arguments) = 21;
        role_result CHECK_ATTACHMENT(check_arguments) = 22;
        role_result RELEASE_ATTACHMENT(attachment_reference) = 23;
        role_result CHECK_HANDOFF(handoff_arguments) = 24;
        fingerprint_result GET_FINGERPRINT(attachment_reference) = 26;
        role_result RECORD_FINGERPRINT(fingerprint_arguments) = 27;
        /* Only release 0.3.0 calls 28 to 31. */
        role_result OPEN_FOR_RESTORE(restore_arguments) = 28;
        role_result OPEN_FOR_RUN(open_run_arguments) = 29;
        status_result RECORD_RUN(record_run_arguments) = 30;
        status_result CHECK_NAMING(naming_arguments) = 31;
        role_result OPEN_CONSISTENT(open_arguments) = 35;
        sources_result QUERY_SOURCES(sources_arguments) = 36;
        serial_rule_result GET_SERIAL_RULE(disk_arguments) = 37;
        disk_result GET_DISK(disk_arguments) = 57;
        status_result REPORT_IO(report_arguments) = 38;
        challenge_result ANSWER_CHALLENGE(challenge_arguments) = 50;
        history_result EXCHANGE_HISTORY(history_arguments) = 40;
        status_result SET_RETENTION(retention_arguments) = 60;
        role_result REBIND_ATTACHMENT(attach_arguments) = 61;
        status_result CHECK_REJOIN(rejoin_arguments) = 62;
        outcome_result GET_OUTCOME(outcome_arguments) = 63;
        generation_result GET_GENERATION(attach_arguments) = 64;
        range_result FIND_CLAIM(regrant_arguments) = 65;
        remainder_result GET_REMAINDER(remainder_arguments) = 66;
        version_result GET_CLUSTER_VERSION(void) = 67;
        status_result DECLARE_VERSION(version_arguments) = 68;
        /* Release 0.4.0 has a procedure 59. */
        stamp_slot_result GET_STAMP_SLOT(stamp_slot_arguments) = 58;
        status_result RECORD_RECEIPTS(receipts_arguments) = 69;
        evidence_result GET_EVIDENCE(evidence_arguments) = 70;
        status_result RECORD_GUEST_DISKS(guest_disks_arguments) = 71;
        status_result USE_RESTORE_PERMISSION(attach_arguments) = 72;
        snapshots_result LIST_SNAPSHOTS(disk_arguments) = 80;
    } = 1;
} = 543581542;
