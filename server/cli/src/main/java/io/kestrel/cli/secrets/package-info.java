/** The commands that make certificates and tokens. They work on files, and talk to no node. */
package io.kestrel.cli.secrets;
