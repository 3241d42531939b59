/**
 * Judges a recorded history against the store's promises. It shares no code with the store, not even the model, so
 * that one mistake cannot be made in both.
 */
package io.kestrel.lab.check;
