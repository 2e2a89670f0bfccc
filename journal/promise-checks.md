# Checking the promises again

After each batch of fixes, someone who did not write them checks [the promises](promises.md) with every node as its own process. Every run is recorded here, the bad ones too.
The runs before ad0d0f4c are in [the fault campaign](fault-campaign.md).
