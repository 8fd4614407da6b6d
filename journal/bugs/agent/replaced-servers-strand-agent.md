# A restarted agent could not find servers that were replaced

A model tester of the project's records found it. An agent followed the replacement of all servers, but after its next restart its guests hung, with no log record.

**Cause.** The learned addresses were only in memory.

**Fix.** Ported from 4f7b2f8: the agent stores them in `servers.json`. Unlike there, a change of the configured servers voids that file. Otherwise an agent
that was pointed to a restored cluster could still find the former one.

**Test.** `TestRestartedAgentFindsServersThatItsConfigurationLacks`.

**Cost.** One more file, which older releases ignore, and the field `client.Config.ObserveServers`.
