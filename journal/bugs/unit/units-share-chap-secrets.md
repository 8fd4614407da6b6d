# Every unit knew the CHAP secrets of the others

Found by a model tester, in the code. One-way CHAP needs the secret on the target, so the leader sends it to each unit. A unit is trusted only with its own data,
but could log in to any other as the leader or as a host.

**Cause.** The secrets were derived from the initiator alone.

**Fix.** Those of the servers, and from cluster version 8 those of agents and Go clients, also depend on the unit's designator. A stock host keeps one secret for all units, since its operator has stored it there.

**Cost.** The rise to version 8 closes each host's unit sessions once, and the host logs in again and replays its unsynced writes.

**Test.** `TestSecretsDifferBetweenUnits` in `internal/server/units`.
