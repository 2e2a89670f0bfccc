/** Puts the store's parts together on one node. */
package dev.weft.store.node;
