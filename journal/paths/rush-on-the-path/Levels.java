// Takes the plain blocks of the segment that is named, and times zstd on them with several settings.
import com.github.luben.zstd.*; import java.nio.file.*; import java.util.*;
public class Levels { public static void main(String[] a) throws Exception {
 byte[] f=Files.readAllBytes(Path.of(a[0])); List<byte[]> all=new ArrayList<>(); var d=new ZstdDecompressCtx(); var bb=java.nio.ByteBuffer.wrap(f); var cat=new java.io.ByteArrayOutputStream();
 for(int i=32;i<f.length-4&&cat.size()<24<<20;i++) if(f[i]==0x28&&f[i+1]==(byte)0xb5&&f[i+2]==0x2f&&f[i+3]==(byte)0xfd) for(var o:List.of(java.nio.ByteOrder.BIG_ENDIAN,java.nio.ByteOrder.LITTLE_ENDIAN)) try{ bb.order(o);
  int len=(bb.getInt(i-32)&0x7fffffff)-32,pl=bb.getInt(i-4),n=bb.getInt(i-8); if(pl<0||pl>20000||n==0)continue; byte[] p=new byte[pl]; d.decompressByteArray(p,0,pl,f,i,len); cat.write(p);}catch(Exception e){}
 byte[] c=cat.toByteArray(); System.out.println(c.length+" "+new String(c,5000,900,"ISO-8859-1").replaceAll("[^ -~]","."));
 var mx=java.lang.management.ManagementFactory.getThreadMXBean();
 for(int r=0;r<2;r++) for(int[] v:new int[][]{{1,12,12,0},{-1,12,12,0},{-3,12,12,0},{1,12,12,7},{1,11,12,0},{1,10,12,7},{1,12,24,0},{1,13,48,0}}){ var z=new ZstdCompressCtx().setLevel(v[0]).setHashLog(v[1]); if(v[3]>0) z.setMinMatch(v[3]); int B=v[2]<<10; byte[] o=new byte[70000],p=new byte[B]; long sz=0,tc=0,td=0;
  for(int at=0;at+B<=c.length;at+=B){ long t=mx.getCurrentThreadCpuTime(); int n=z.compressByteArray(o,0,o.length,c,at,B); long u=mx.getCurrentThreadCpuTime(); d.decompressByteArray(p,0,B,o,0,n); td+=mx.getCurrentThreadCpuTime()-u; tc+=u-t; sz+=n;}
  if(r>0)System.out.printf("level,hashLog,KiB,minMatch %s ratio %.2f compress %.2f ns/B decompress %.2f%n",Arrays.toString(v),1.0*c.length/sz,1.0*tc/c.length,1.0*td/c.length);}
}}
