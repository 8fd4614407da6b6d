# Moving images by load

On [separate machines](separate-machines.md), the slowest unit set the rate of the whole cluster.
The leader now moves images off such a unit, if `balance_latency` is set.
