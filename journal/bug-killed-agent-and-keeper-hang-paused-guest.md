# Killing the agent with its keeper stalls a paused guest's disk (open)

Reproduced by the model that fixed the agent. [A related entry](bug-remaining-agent-limits.md) has its cause, and why it stays.

**Test.** The script `killed_agent_and_keeper_hang_paused_guest`, as an expected failure.
