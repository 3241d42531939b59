/** What a run found, as text, JSON and a page with plots. */
package io.kestrel.lab.bench.report;
