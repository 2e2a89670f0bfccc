/** Node processes, each with its own network and disk where the system allows it. */
package dev.weft.faults.rig;
